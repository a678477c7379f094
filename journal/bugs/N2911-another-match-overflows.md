# N2911: a violation of an instance that the true match had stopped by an overflow

State: fixed

**Found by** seed 7100001878 of the simulator, which breaks `NO_FALSE_VIOLATION` at c0e276ff.

**Cause.** Two looked-up events race, and the true match overflows a sum, after which the instance takes no steps. The doubt about the match ended with the rule's timers, but an overflow lasts for ever. Another order of a window's sum had the same hole.

**Fix.** `OverflowRisk` works out from the text how large a number must be for 1,024 of them to overflow anything. Once the rule has met one, doubt about a match lasts until it is dismissed. It always does if the rule divides by what may be 0, or multiplies two decimals without rounding. A window whose range may overflow leaves the same doubt. It waits for [level 2](../doubt-and-levels.md).

**Options that lost.** Lasting doubt in every rule that adds: matches race in healthy traffic, so an hourly sum would be in doubt for ever. Trying the step with each match: a total can overflow many steps later. Adding up all the numbers that a rule has met is sound for sums, but a rule that has seen 10^12 in money would have lasting doubt from then on.

**Tests.** The seed, which fails again with the fix turned off. In `IndirectDoubtTest`: `soDoesOneThatAnotherMatchFreezes`, `doubtAboutAMatchOutlastsTheTimersOnlyIfATotalMayOverflow` and `anInstanceThatAnotherOrderOfAWindowsSumFreezesStaysInDoubt`.

**Cost.** Each event of a rule with look-ups has its numbers decoded. Rules that divide have more suspects after a race of matches.

## Totals of many small numbers

That fix took a total to be at most 1,024 of the largest numbers. Three false violations were left: a variable that more numbers had nearly filled, such a window, and a total that only the other match had started, which no row shows.

**Fix.** Each step that sets a variable or reads a window now tells the look-ups how large those are. One that lacks room for 256 more steps counts as a large number does. And the doubt about a binding counts the events under it, and
keeps their largest number. It lasts once they could fill the rest of the room. Sums are followed to any count. A total that grows in another way, or that is copied, lasts after a few dozen events.

| Option | Why it lost |
|---|---|
| Any doubt lasts after 1,024 events | One race and one busy hour would leave a plain counter in doubt for good |
| Reading the rows when a match is open | Events are weighed after their steps, and an open match may have any key, and so every row |

**Tests.** `doubtAboutAMatchLastsIfManySmallNumbersHaveNearlyFilledATotal`, `orAWindow` and `orIfTheyFillATotalThatOnlyAnotherMatchHasStarted` each gave a false violation before. With everyday amounts the last two give a violation, before and after.

**Cost.** A rule with look-ups and variables no longer takes the engine's shortest path. Doubt about a match takes 16 more bytes.
