# What a client's stated wait puts in doubt

## The problem

A post without times may say in `waited_ms` how long its client has kept it. 0.4.0 took that for trouble of the node, so one client [put every posted type in doubt](bugs/N7500-stated-wait-doubts-every-type.md), for up to 7 days back.
A withdrawal loses a true alert, so it needs evidence for its time, its types and its keys.

## Who logs it

| Option | Outcome |
|---|---|
| The port, by its reports, as in 0.4.0 | It acts before the request is checked, knows no types, and the answer does not wait for it |
| The port, as a slow upload of the post's types | It would have to read the body. A kill after the answer still loses it |
| **The lane, in the entry that takes the events** | Chosen. The 200 then stands for the gap too |

## How far it reaches

| Question | Chosen | What lost |
|---|---|---|
| Types | The post's, and all that its numbered source has sent | Only the post's: a client that sends one post at a time has others queued behind it, and the example client states no wait for those |
| Keys, under 1 s | The post's own, by the events' error bound | |
| Keys, from 1 s | All | The engine takes keys only with a bound of up to 1 s, and those of the queued events are unknown |
| The most | A day | 15 minutes, as for `max_delay_ms`: a client that retries through a longer outage would get a final 400. A time of day is 20 days even in seconds |

A wait of 999 ms and the node's own few do not fit in a bound of 1 s. So the lane stamps such a post as early in its arrival as it needs to. That stamp is never before the node's own bound.

## A short wait reaches into judged time

The watermark trails the clock by 600 ms.

| Option | Outcome |
|---|---|
| Promise only 500 ms | A weaker promise |
| Trail by 1.1 s | Every alert on a posted type is 0.5 s later, also where nobody states a wait |
| Log the events as partly late, as for a type's first post | Right, and only for their keys. But a client that always holds events for 800 ms would make a suspect of every event that starts a deadline |
| **That, and trail by 1.1 s for the types of a client that has stated any wait** | Chosen. The desk announces it as a sender's delay, which lanes already keep for an hour after it was last stated |

So only a client's first stated wait can be partly late, and only if it is over half a second.
