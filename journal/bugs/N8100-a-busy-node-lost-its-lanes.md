# N8100: a node that was only busy lost its lanes, which made a short trouble long

State: fixed

**Found by** a model, on [six machines](../six-machines-carry-it.md) at 2M events/s from 40,000 sources.

**How it showed.** Twice in one run. A node was called slow 3 s after a pause of all nodes, and its lanes were level 5 s after the others. An heir was called slow 5 s after a kill.
The four nodes that were left then ran out of open files, and alerts were 21 s late until the load ended. No verdict was wrong.

**Cause.** Four late pings in 5 s were enough, however many sources would have to move, and though the node's lanes were as prompt as any.

**Fix.** [A move waits until its reason has lasted as long as it would take](../payback.md).

**Tests.** `SlowNodeTest.aPrimaryWithManySourcesThatStallsForAFewSecondsKeepsItsLogs` and `oneThatGoesOnStallingLosesThem`, and `PaybackTest`.
