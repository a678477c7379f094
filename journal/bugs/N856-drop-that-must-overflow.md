# N856: a dropped event that would have started an instance only by overflowing does not name its key

State: fixed

**Found by** `GapsPropertyTest.knownDropsAreReportedAndLeaveOtherBindingsExact`, at seed 1000000663, in one case of a thousand. That seed has given other rules since windows were added. It fails again if `RandomRules` draws none.

**How it shows.** The initial state has `on e0 if 0 >= ceil(1 / (price / 0), 6) -> done`, and an `e0` is dropped. Had it arrived, its key would have got an overflowed instance and an inconclusive verdict. The drop gives that key no verdict.

**Cause.** `IntervalEvaluator.rounded` took a rounding with an unknown input to give some value, though a division by a known zero overflows whatever the input is. So no move of the dropped event left an instance.

**Fix.** A rounding with unknown inputs is tried on two sets of values within their ranges. What overflows for every value overflows for both, so if both do, the step also leads to an overflowed instance. The other outcomes are kept,
so two unlucky trials cost an `inconclusive` and never a false violation.

**Not chosen.** Noticing a divisor that is exactly zero. It misses `1 / (token - token)`, and a result that is too large whatever the input is.

**Test.** `DropScenariosTest.aLostEventThatMustOverflowNamesItsKey`, which also plants a true violation on another key. Three of its five cases failed before.
