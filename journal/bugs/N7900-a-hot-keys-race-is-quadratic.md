# N7900: one event that read a hot total stopped its shard for minutes

State: fixed

**Found by** a model, in a study of backlogs, and again on six machines.

**How it showed.** After a backlog, the benchmark's final audit of the hot account kept both copies of its range at a full core for 150 s, and the run gave up. No verdict was wrong.

**Cause.** The audit races with every sum within the bounds, which were 100 ms at 600,000 events a second. For each sum, the search for its last racer looked at every writer on the way to the audit, in case one proved their order.

**Fix.** After 16 writers the search goes on by a `WriterIndex`: to the next rival, or to the next writer that a source, a tag or a bound could prove to follow. It finds the same proofs, so no verdict changes.
The study's trial skipped only once 16 proofs were found, which a quiet source's event never reaches. Looks now also count as work, so a turn ends in time.

**Test.** `CostOfRacesTest.oneEventThatReadsABusyTotalTakesWorkInProportionToItsRacers`: 40,000 sums take 362,000 steps, and 25 million without the index. `WriterIndexTest` compares it with looking at each.

**Left.** Such a race still costs some microseconds for each event within reach.
