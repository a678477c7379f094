# N4080: after a `delayed` gap, a count gives only suspects, even for a key that breaks it afterwards

State: open

**Found by** a model that put back the cases of `DelayedGapsTest` which [W14](W14-retry-without-a-key-counts-twice.md)'s fix had made easier.

**How it shows.** A `delayed` gap ends at 61 s. A key's first three charges come at 70, 71 and 72 s, under `at most 2 times`. Nothing that the gap held could save it, but it is a suspect. With `in any 2m` that ends once the window has passed. Without, it lasts until the gap is dismissed. `at most once` is not affected.

**Cause,** from reading. A gap that unsettles the order leaves a rule's variables unknown, since an accepted event may be a repeat (`RuleShape.unsettlesOrder`). The engine does not count a key's events from the gap's end alone.

**Not tried.** A fix needs a second lower bound for each count, and a mistake in it would be a false violation.

**Test.** `DelayedGapsTest.butThreeChargesAfterTheGapBreakThatCount` is expected to fail.
