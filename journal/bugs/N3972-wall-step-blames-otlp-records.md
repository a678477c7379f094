# N3972: A step of the wall clocks blames relayed records

State: fixed

**Found by** a tester, which is a model, with `finds/connectors/wall_step_blames_otlp_records.py`. Its control passed.
**One step of 0.8 s, of the nodes' and the sender's clocks together.**
2 of 2 each, with 4 to 19 false violations and no withdrawal. The sender is never off the nodes' wall clocks.

**Cause,** from reading the code. `RelayedEvents` widens bounds by the skew when the batch is read, not when its records were stamped. The measurement lags
a step, and a record that waits in a batch or a backlog outlives a mended skew. `kafka` has the same code, and was not run.

**Fix.** Each node keeps a `SkewHistory`, also in its file `clock`. A batch's bound takes the largest skew since its oldest event.
It also takes how far the node's own wall clock has just moved without the measured skew. If that is over 0.5 s, the node answers
503 until the leader has measured the step, or for 5 s if its clock alone was set. The command meanwhile tries other nodes.

| Option | Why not |
|---|---|
| The skews that lanes log | They are rounded up to a power of two, so 0.8 s would be a gap. And only shards have them, after bounds are fixed |
| The node's own distance from cluster time | One node with a wrong wall clock would make gaps of all that it relays |
| Always widen, and never answer 503 | A step of one node's clock, or its waking from a suspension, would make a gap of a whole backlog |

**Test.** `SkewHistoryTest`, `RelayedEventsTest.theSkewThatCountsIsThatSinceTheOldestEvent`, and `ForgottenSkewTest` for a restart.
Each has a case that fails without the fix. Both cases of the script and their controls pass. Only the script reaches the 503.

**Cost.** Relays pause for a second or two at such a step. A backlog from before a skew gets its width too. After clocks that were
fast are put right, bounds stay wide for as long as they were fast by, up to a minute.

## A node that missed the skew

A node that was down or cut off during a skew had no record of it, and gave a backlog from that time the bounds of today. This was known from reading, and the simulator then showed it.

**Fix.** Heartbeats carry the skews that were larger than the present one, and the leader's answers carry all that it has heard of. The list is usually empty. A node runs only after such an answer, and a restarted leader sets the time only after
most voters' heartbeats, so neither takes a batch first. A node that is cut off keeps the furthest that its own wall clock has moved, until it is answered again. Nodes of 0.3.0 ignore the lists.

A node records no skew while its own clock has an unconfirmed leap. Otherwise one machine's jump would be passed to all as a skew, and make gaps of everything relayed.

| Option | Why not |
|---|---|
| Keep the history in the map | Every step of a skew that drifts would be a commit, and a backup would carry it to a cluster with another time |
| Send it with clock readings | Those are compact messages, which cannot gain a part without a new level, and come more often |

**Test.** `MissedSkewTest`. Nine of its 13 cases failed before, and the others check the jump.

A process that was paused through a whole skew learns of it one heartbeat after it wakes.
