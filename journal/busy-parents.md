# Bounding the work of races

## The problem

A child's slice holds its parent's events, so each child tried their orders again ([H7](bugs/H7-races-without-a-bound-on-work.md)). A shop whose quota is set 30 times a second, with bounds of 50 ms, has races of about
8 events. Each is some 8,000 steps for each of 3,000 orders a second. A race that was too large to try left the child in doubt until its longest timer, so the children to replay also piled up.

Apart from that, the search paired every event that names only a call with every event that names only a tenant, if they were near in time. Its work grew with the square of the rate.

## Options

Only the last was built. Whatever decides must follow from the slice alone, since twins pause at different places and a key may be split.

| Option | Why not |
|---|---|
| Share the parent's moves between children | The move that holds the child's own event is still its own, and is the dear one: about 2 ms at 15 events a second. The work is still children times events |
| A budget of steps for each child | It is spent before it is found to be too small: hundreds of steps for each of thousands of children |
| Give up on a child whose event overlaps over 8 of its parent's | The dearest races are those of 4 to 8 |
| Give up on all of a busy parent's children, and keep nothing for each | It could never end soundly. An instance that only another order has can be renewed, or can ignore the event that starts the next. One slow minute of the clocks would blind a key for good |
| Log each child's events, and replay only at a failure | The right end, but doubt about gaps needs what replays find as they go. It is the [one interpreter](every-history.md) for both |
| **Count the parent's races. Past a limit, mark each child in place of replaying it, until it has surely ended** | Chosen. A child costs two writes to a map, whatever its parent does |

The number of children cannot be part of the limit, since no shard of a split key knows it. So a busy parent with one child gives suspects too.

The limit was first 4 races a second, and the figures below are from then. Five races can be as few as six events, and a race of up to 8 must be tried, so a parent is now busy from its eighth.
So H7 was traded, not only fixed: under a busy parent, failures that have nothing to do with its races are suspects too.

## Measured

One thread ran the router, inbox and engine on 8 s of traffic at 20,000 events/s from 16 sources, with no tags and 199 planted failures. The figures are µs an event in the second half, from one run on a busy machine.

| Rule | 5 ms | 50 ms | Suspects at 50 ms |
|---|---|---|---|
| Calls and tenants that share no key | 2.8 | 3.8 | 0 |
| A tick tests each resting order | 3.8 | 6.0 | 0 |
| A tick renews each resting order | 6.0 | 9.0 | 0 |
| Orders copy their shop's quota | 4.8 | 5.0 | 53, on the busiest shops |
| The Tallyfin rules and a total | 4.0 | 5.9 | 0 |
| A stock that refuses what it lacks | 5.4 | 5.6 | 0 |
| The latest price | 4.0 | 10.9 | 102 |

The failures that were planted under ticks are on quiet markets. One on a busy market would be a suspect.

Then on three real nodes that shared four cores with the load, beside a cheap rule, with one run of 40 s each. With 50 ms, both rules' p99 was under 0.72 s for ticks that test or renew, the quota, the Tallyfin rules,
the stock, heartbeats and locks, at 21 to 45 CPU-s per million. For the latest price it was 1.8 s, and 1.6 s for the cheap rule, and half of its planted failures were suspects. Calls and tenants, with 5 ms, had 0.5 s. No alert was false or missing.

| Change | Gain by itself |
|---|---|
| A parent becomes busy within 50 ms of its fifth race, and not at the end of that second | The quota's whole run at 50 ms went from 90 to 28 µs an event. The rest of that is still the first 200 ms |
| A sum that every order refuses is left out of the totals that its racers may meet | The stock at 50 ms took over 15 s for 5 s of traffic, and now takes 1 s for 8. One huge refused amount had sent each of its 600 racers down the slow path |

## What is left

- Events of a parent that race with none of its others, because they have one source or commute, are not counted. A child that races with one is still replayed with all those of its stretch, at about 1.5 µs each.
- A child that no event is sure to end, and whose life has no bound, keeps its mark for ever. Marks go to disk.
- Nothing was removed to make room for this. The short cuts `Overlaps`, `DueKeys` and `HashFilter` went later, since the sieve now does their job. What that costs a rule that is not sieved was not measured.

## Variables that nothing reads

A parent that sets a variable made each order of its events a scenario of its own, though no later line read the variable. Now the search resets the variables in states from which none is ever read, so those scenarios merge.
At 20,000 events a second on three nodes, with bounds of 50 ms, such a rule's p99 fell from 4,641 ms to 606, and the cost from 91 CPU-s per million events to 32.

Ten dear rules were each run once beside a cheap one. At 5 ms every p99 was under 0.7 s. At 50 ms all were under 2 s, but one that keeps a key's latest value only just: 1.85 s.
With the emitters' own stamps, eight were under 0.7 s while a second cluster and a build shared the four cores. The other two then took 2.7 and 6.3 s, and 0.6 s each with the cores to themselves.
