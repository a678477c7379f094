# N391: one twin released a violation that the other went on holding back

State: fixed

**Found by** a model's search for differences between twins, on the engine alone. It followed a report that twins had once differed under a fuzzer of rule edits on real processes.

The search ran random rules with parents and timers, most with an edit. Events had bounds from 0 to 900 ms, and some were late, dropped or hidden in gaps. One engine got everything at once. Others got it in pieces, and were
restarted, interrupted, short of memory, or told of the edit late. It compared verdicts and digests. 6,000 cases had 11 differences, of which 9 were this one. The others were [N392](N392-childs-stored-time-bears-on-its-parent.md) and [N393](N393-order-of-a-parents-and-a-childs-timer.md).
None is known to be what the fuzzer saw, since its case was not kept.

**How it showed.** A gap held back a failure that raced, and then proved empty. If another gap began within 3 s of the failure, only one twin reported the violation then. Their digests differed.

**Cause.** A failure that raced was taken to be up to 3 s late, and was not released while a gap was still to start in that time. But an engine knows of gaps past its frontier only by chance.

**Fix.** The time is now the latest of the step's bound, the bounds of earlier events that can change the binding, and the failures of other orders (`Edges.failedByNs`). Each is before the horizon of the stretch, so every engine knows the gaps up to it.

**Test.** `GapsAndOtherOrdersTest.aRacedViolationThatAGapLetsGoDoesNotWaitForALaterGap`, which fails without the fix.
