# N5602: a true violation just before a `delayed` gap was withdrawn

State: fixed

**Found by** a tester, which is a model, with a checker that is not in this repository. It failed two [runs under faults](../promises-checked-for-0.4.0.md), with one violation each.

**How it showed.** Posts without times were held up, and a gap was told late. A violation from 10 to 50 ms before the gap's start was withdrawn, and became a suspect. Late events did the same.

**Cause.** Verdicts keep no error bounds. So a withdrawal took every violation to be up to 50 ms later than its stamp, the usual bound of posts with their own times. An emitter's or a node's is about 2 ms.
Longer bounds were noted by rule, for every step of every key. So one held-up post also widened the withdrawals of all other keys.

**Fix.** Each failure notes how late it may truly have been, and nothing else does. That is its own bound, that of an earlier writer in its slice, or that of the failure which stands for it in another order.
`LateBounds` has five more grades, from 2 ms. The sieve and the search for races no longer note anything, which removes a pass over their events.

| Option that lost | Why |
|---|---|
| Use the shard's worst recent bound in place of 50 ms | It was 67 and 537 ms in two of the three sightings, because of the held-up posts themselves |
| Store the bound in each verdict | Exact, but a new format for the verdict log, and for verdicts that 0.3.0 nodes compare |

**A wrong guess.** The first sighting was put down to N5600. It showed again after that fix.

**Test.** Four cases of `LateEventsInRacesTest.aGapThatIsToldLateWithdrawsOnlyTheTimeoutsThatMayLieInIt` and `aFailureMayBeAsLateAsAnEventThatRacesWithIt` failed without the fix. Their other cases must still withdraw.

**Cost.** A failing event reads its key's events in the pass once. The short grades follow what 0.3.0 reads of a checkpoint.

**A bound in each violation.** Those stretches are kept by rule, and are joined. So a violation beside one with a wide bound was still withdrawn. Each violation now stores its own (`Verdict.lateNs`), from the same three sources,
and is withdrawn only if both say that it may lie in the gap. So nothing is withdrawn that was not before. It comes after all that earlier releases read, behind a flag that they ignore, and is in no digest and no JSON.
That costs about 3 bytes a violation. `norOneBesideATimeoutWithAWideBound` failed without it.

`LateBounds` stays. It says how far back to search, and stands for the bounds of violations that have none: those of 0.4.0, of a scout, and those that only a dropped event makes. A computed deadline still counts as 50 ms late.
