# N2911: a violation of an instance that the true match had stopped by an overflow

State: partly fixed

**Found by** seed 7100001878 of the simulator, which breaks `NO_FALSE_VIOLATION` at c0e276ff.

**Cause.** Two looked-up events race, and the true match overflows a sum, after which the instance takes no steps. The doubt about the match ended with the rule's timers, but an overflow lasts for ever. Another order of a window's sum had the same hole.

**Fix.** `OverflowRisk` works out from the text how large a number must be for 1,024 of them to overflow anything. Once the rule has met one, doubt about a match lasts until it is dismissed. It always does if the rule divides by what may be 0, or multiplies two decimals without rounding. A window whose range may overflow leaves the same doubt. It waits for [level 2](../doubt-and-levels.md).

**Options that lost.** Lasting doubt in every rule that adds: matches race in healthy traffic, so an hourly sum would be in doubt for ever. Trying the step with each match: a total can overflow many steps later. Adding up all the numbers that a rule has met is sound for sums, but a rule that has seen 10^12 in money would have lasting doubt from then on.

**Tests.** The seed, which fails again with the fix turned off. In `IndirectDoubtTest`: `soDoesOneThatAnotherMatchFreezes`, `doubtAboutAMatchOutlastsTheTimersOnlyIfATotalMayOverflow` and `anInstanceThatAnotherOrderOfAWindowsSumFreezesStaysInDoubt`.

**Cost.** Each event of a rule with look-ups has its numbers decoded. Rules that divide have more suspects after a race of matches.

**Left.** A total that over 1,024 smaller numbers have brought so near its type's end that a wrong match decides whether it overflows. The look-ups do not see the instance's variables. `doubtAboutAMatchLastsIfManySmallNumbersHaveNearlyFilledATotal` is expected to fail.
