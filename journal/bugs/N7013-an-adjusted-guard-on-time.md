# N7013: after an adjusted limit, a guard on `time` left no doubt

State: fixed

**Found by** a model that read the engine of 0.4.0, and showed it on real nodes.

**How it showed.** `on pay if amount > 500 and time - since < 1s fail … -> flagged` stood above `on pay if amount > 500 -> flagged`. The first 500 was lowered to 100. A payment of 200 then met the test by less than its error bound,
and a failure in `flagged` was a violation.

**Cause.** `Commutation` leaves out a line that is a special case of the next, since its guard then decides only whether a step fails. It compared the literals of the version's first text.

**Fix.** Whether time steers a step is decided by the text in force at that step. The search for such steps goes by all known texts, which only picks more to look at. Going by all texts for the verdict too, as first proposed,
would make it depend on when a twin heard of the edit. Ignoring every literal of a failing line needs no history, but would make suspects of `at most N times` with a filter.

**Test.** `IndirectDoubtTest.aGuardOnTimeSteersOnceItsLineIsAdjustedToTakeMoreThanTheNext`, which fails without the fix.
