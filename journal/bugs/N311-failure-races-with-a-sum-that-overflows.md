# N311: a failure that raced with an overflowing sum was a violation

State: fixed

**Found by** the simulator, in seed 94002359.

**How it showed.** One event failed. Another, stamped 74 ms later but lifted by 454 ms, overflowed in the guard of a line that entered its own state again. In truth that came first and froze the instance, so nothing failed.

**Cause.** Such a line is a sum that adds nothing, and the orders of sums are not tried. The fix of [N230](N230-overflow-in-a-race.md) looked for overflows among observers only.

**Fix.** At a failure, each sum with arithmetic that may have come first is tried too, on the instance that the failure met (`Commutation.mayFreezeUntried`). The scout now makes the same check for a failing event.

**Test.** `OverflowsInRacesTest.alsoIfItsOrderWouldNotMatterButForTheOverflow`, and the seed. The scout's check has no test of its own.

**Cost.** Every failure of a rule with such a sum reads its slice. That was not measured.

Sums that overflow only in another order than the trace's remain with N230.
