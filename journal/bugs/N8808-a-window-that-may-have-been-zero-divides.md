# N8808: a step that may have divided by an empty window left no doubt

State: partly fixed

**Found by** the simulator, in seed 14800000678, which broke `NO_FALSE_VIOLATION`. It does so at `118eb36e` too.

**How it showed.** A rule had `round(w / w)` of a sum over 1 s, with no guard. A tag had lifted the sum's one event by 0.6 s. By the stamps it was in the window, and truly it was not, so the true instance divided by zero and took no more steps.
The step itself was a suspect, but the key's next failure was a violation. Its own condition did hold.

**Cause.** A window's range put a key in lasting doubt only if the sum itself might not fit ([N2911](N2911-another-match-overflows.md)). Other arithmetic on the range was taken not to overflow, as it is under a gap.

**Fix.** For a trigger that divides by a window, a step whose range for that window includes 0 is worked out again with exactly 0. If a line that may be tried must then overflow, the key is in doubt as for a sum, until a dismissal.
It only makes suspects of violations, and depends on the same ranges as the step's own verdict.

Asking whether the divisor's range includes 0 was dropped. A guard such as `w != 0` cannot narrow a range in its middle, so guarded rules would have been in doubt for ever.

**Test.** The first two cases of `IndirectDoubtTest.soDoesOneThatMayHaveDividedByAnEmptyWindow` and the seed failed before. Four cases show that guards keep their violations.

**The oracle** then demanded a violation of another key in that seed, whose window may have been empty too. It tries orders but keeps each event's time, as in [N8410](N8410-the-oracle-ignored-an-overflow-at-a-windows-edge.md).
It now demands none after a step that divides by a window which, by its own bounds, may be 0. It does not look at guards there.

**Cost.** One more range for each step of a trigger that divides by a window.

**A guard by another window.** The first fix put `sales > 0 and round(euros / takings) > 50` in lasting doubt, as a model tester showed on real nodes: ranges do not know that both windows are empty together.
The overflow now counts only if it happens with the other windows at the low ends of their ranges, and also at the high ends. Five cases of `GuardedDivisionsTest` failed before, and the tester's script passes.

**Left.** These are not tried, so a key that has truly stopped there may still get violations whose own conditions hold. `andOneWhoseDivisorIsWorkedOutFromAWindow` is expected to fail.

- A divisor that is 0 for another value of the window, as in `w - 1`.
- A `min` or `max` that may be 0, where no event is surely in the window.
- A product that fits by the stamps, and not at an end of the range.
- A division that is reached only at one end of another window's range.

An attempt at the first and third also tried the range's ends, and found a divisor's root by bisection. It passed the known bug's test and 100 seeds. It was dropped, since a sum's range holds values that no order gives, and each such root would be a lasting doubt.
