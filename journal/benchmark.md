# A load generator that can prove a verdict wrong

## The problem

The benchmark must check verdicts by identity at 2M events/s, from many machines, with expectations that owe nothing to
the engine. Replaying the whole trace through the reference interpreter would cost far more than the cluster does.

## Decisions

**Violations are stories, and the rest of the traffic is right by construction.** Each story keeps seconds away from
any deadline that it does not mean to miss, and chains its events by causal tags, so its verdict does not depend on
timing. Accounts that close belong to one story each: closing one from the common pool would make the verdicts of
holds from other machines depend on clock error.

**Keys say who made them.** The last characters of a key, modulo the number of parts, name the part that checks it. A
false verdict on any key is therefore somebody's, and parts never talk to each other.

**Counting alerts cannot show a repeated event**, since the four rules ignore most repeats. So the run ends with an
audit: each thread tells the running total what it sent to the hot account. The rule counts the audits, so their order
does not matter. A first design had one final check three seconds after the end, which a late machine would have failed.

**A constant rate with no tail.** Holds at a fixed rate give half the load at first, and need 20 s more at the end.
Instead each slot takes a settlement if one is due and otherwise a hold, and the last slots settle early.

**Lost is told from late by the cluster's own word.** The first version stopped after 60 s without a new alert, and called
whatever was absent missing. It now waits until every rule's cut, in every range of keys, is past the run's end.

## A run that lost 44 alerts

One `moving-hot` run at 1M events/s on a slow host fell 27 s behind, dropped nothing, and ended with 44 alerts missing. We do not
have its output. We tried two causes, on the nodes of 0.1.0, with one run each.

| Starved | How | Result |
|---|---|---|
| The cluster | Four one-core nodes, a busy loop on each core, 400,000 events/s from 1,000 sources | 46 s behind, alerts up to 95 s late, 8.7M drops. None missing or false |
| | The same at 330,000 events/s from 6,000 sources | 53 s behind, alerts up to 76 s late, 14,568 drops. All 10,483 planted alerts came |
| The generator | Stopped for 9 s, at 20,000 events/s | **34 missing** with the old generator and 1 with the new, on a cluster that kept up |

So a late cluster lost nothing, and a late generator is enough to make the symptom. It planned a release 14 s after a close, to miss a
deadline of 10 s. When the close was played over 4 s late and the release on time, the rule was not broken at all. The release now waits for the
clock. That this is what happened in the first run is likely, and not proved. The same pause also made 5 and 7 alerts that the plan did not expect, and
the one that is still missing, as the generator missed deadlines that it meant to keep. A failed run now says when its load was that late.

## Wrong guesses

- One chain of tags through a story seemed enough. But a tag proves only that its own cause came first, and a rule sees only its
  own events: a capture tagged by another hold's release is not proved to follow the close. Such events are now played aside.
- We widened a stall's window only for alerts that had in fact waited for it, which let a slow alert excuse itself. The window now
  follows from the number of sources.
- We meant to match a verdict's time to the nanosecond, against the tag taken after `emit`. A tag is only an upper
  bound, because the sender's promise may move the clock meanwhile. The time is matched between two readings.
- The first run on separate machines stalled for 6 s at each move of a lane, which no run on loopback had shown. Loopback
  has no TLS, and a move makes every source of the lane shake hands again.
