# Sources that change lane

## The problem

A source kept its first lane for life. Three full-load runs on separate machines failed because 40,000 sources had
connected while the cluster still had four to six lanes, and a node that joined took no connections at all. A move must
keep exactly-once, the source's order and its hold on the frontier, through a crash of the emitter, its adopter or
either lane.

## Options

Compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| Split a lane, sources and all | A change of lanes takes a round of markers through every lane and the controller, and moves half of the connections at once. It cannot merge or even out |
| The old lane hands the source's state to the new | Two logs must agree on one step, which is a transaction between them. The emitter already holds all that is needed |
| Close, and open a new incarnation | Ties in time are broken by incarnation, which is random, so two events of one instant could swap. The spool's header would have to change under its writers |
| **The same source visits another lane** | Chosen |

Shards know a source by its name and incarnation, and order its ties by sequence number, whichever lane they came from. So
nothing after the lanes changed, and verdict IDs do not depend on moves.

The spool holds two lanes in one word: the one that takes records, and an *other* that must be closed. Before and after
the swap, recovery is the same: send to the first, close the second. So the adopter knows nothing about moves.

## What the first sketch got wrong

- **"Swap once everything sent is acknowledged."** After a reconnection or backpressure the emitter has rewound, and a
  frame of the old connection may still arrive. It must wait for all that it *ever* sent. An adopter cannot know that, so it
  never moves.
- **One hello for the new lane.** If the old lane applies backpressure for long, the new one hears nothing, and opens a gap by
  our own fault. Its frontier would also stand still, and could starve the old lane's admission. The hello is now repeated,
  as a promise.
- **Keeping records back until the new lane answers.** An outage there would make the source look silent to the old lane.
  A welcome now lasts for a second.
- **Going back.** A lane remembers a closed source, so that a late hello cannot reopen it. Hence the visit's number.

## On processes

Two nodes grew to four under `bench --rate 250000 --sources 5000 --profile stragglers`, on four cores. Within 16 s of the
joins the four new lanes had their share, and every verdict was right. I had picked the dearest sources first, to save
handshakes. That evened the CPU, but the old lanes kept 4,060 of the 5,000 connections, and one new lane ended with five.
Connections are what runs out of open files, and what a failover must make again. So a request now also names a number of
sources, which the cheapest fill. The same run then ended with 438 to 805 on each lane, within 11 s of the joins.

## Planted bugs

500 seeds each, of moves among crashes, stalled connections and full disks.

| Planted | Found by |
|---|---|
| Swap without waiting for acknowledgements | Seed 0 |
| Swap while resending | Seed 243 |
| Ignore the new lane's floor | No seed, since simulated sources keep up. `SourceMovesTest` now has one that lags |

The seeds also found a twin digest that counted a rule twice. The third bug made late events, and those found a rule
(`if n == seen + 1 set seen = n`) on which reasoning about gaps never ended.
