# N6654: `bench` called a violation false that stood for a dropped one

State: fixed

**Found by** `bench --profile overload` on small disks, with a node killed and 2.6M events dropped.

**How it showed.** One false alert: "still open after the account closed". Its evidence had the hold, the close, a dropped capture 0.1 s later, and the deadline.

**Cause.** The fault was the benchmark's. It had planted that capture to break the rule, and the emitter dropped it with its keys. The slice is then broken whatever the gap held, and the failure was not yet reported, so the engine must report the next failing step. `bench` excused the planted alert, but expected nothing in its place.
This is from the evidence alone, since the run kept only the end of the verdict. The false violation in [cheap loss](../cheap-loss.md#what-went-wrong) may have been the same.

**Fix.** One violation of the same rule and binding, no earlier than the planted one, is accepted in place of a planted one whose story lost an event and which never came.

**Test.** `ExpectationsTest.oneLaterViolationOfItsSliceMayStandForAPlantedOneWhoseEventWasDropped`.
