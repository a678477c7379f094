# N2805: other orders of a race were tried with the stamped order's windows

State: fixed

**Found by** a model that tested release 0.2.0, with `finds/verdicts/window_race_tried_with_stamped_values.py`.

**How it showed.** `ship` was stamped 1 ms before `payment`, whose step failed. In the other order nothing fails, yet it was a violation.

**Cause.** The replay gave `ship` the empty window that it had as stamped, so it failed there too, and the two failures were matched. `RuleWindows` allowed only for racers that are later in the trace.

**Fix.** A binding remembers until when a step may have come whose lines another order would change. A failure that races with it is a suspect. Replaying windows in each order was not built, as it would be a new analysis. It waits for [level 2](../doubt-and-levels.md).

**Test.** `IndirectDoubtTest.noFailureStandsForOneThatNeedsAnotherOrdersWindow`.

**Cost.** Every step of a rule with windows and instances now has its ranges weighed, and not only where windows steer. The time was not measured.
