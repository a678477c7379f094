# V23: whether a step was a violation or a suspect depended on batches, restarts and the scout

State: partly fixed

**Found by** models, with seeded searches and the simulator, and by trying the documented limits.

**How it showed.** Twins, or one shard before and after a restart, published one step as both.

| Cause | Now |
|---|---|
| What the race judge tried depended on where a stretch of input ended | The judge of V2 does not |
| After a restart, the inbox let go of events before the cut, though input that it had yet to read again raced with them | It keeps 2 s until it has read up to every cut |
| The scout reports a violation that an overdue source cannot change. That source then turns out to have a `clock` or `delayed` gap, which hides all types | Open |

**Tests.** `EveryTruthPropertyTest.verdictsDoNotDependOnBatchesRestartsOrSplits`, whose seed 44793 shows the second. `ScoutAndClockGapTest` is the known bug.

**Left.** The third. The violation was true in the cases that were read. Hiding only the source's own types is not enough, since such a gap also unsettles the order of accepted events.
