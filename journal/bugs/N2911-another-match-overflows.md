# N2911: a violation of an instance that the true match had stopped by an overflow

State: open

**Found by** seed 7100001878 of the simulator, which breaks `NO_FALSE_VIOLATION` at c0e276ff.

**Cause.** Two looked-up events race, and the true match overflows a sum, after which the instance takes no steps. The doubt about the match ends with the rule's timers, but an overflow lasts for ever.

**Test.** `IndirectDoubtTest.soDoesOneThatAnotherMatchFreezes` is expected to fail. The same for the order of a window's sum is fixed.
