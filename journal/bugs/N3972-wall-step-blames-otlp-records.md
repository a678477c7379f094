# N3972: A step of the wall clocks blames relayed records

State: partly fixed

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
