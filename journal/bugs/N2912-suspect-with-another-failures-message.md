# N2912: a look-up's suspect had the message of another failure

State: fixed

**Found by** seed 7100005058 of the simulator, which breaks `NO_SILENT_MISS` at c0e276ff.

**Cause.** A dropped event was given to the binding of its stamped match, and moved it to a state with another failure. The suspect showed that one. But the true match was another binding's, so the message fitted neither the truth nor the accepted events.

**Fix.** A suspect that rests on an open match shows how its row fails. It waits for [level 2](../doubt-and-levels.md).

**Tests.** The seed, which fails again with the fix turned off, and `IndirectDoubtTest.aDropThatMayBeAnotherBindingsDoesNotChangeASuspectsMessage`. **Cost.** None.
