# N8559: a guard on `time` ignored the bounds of racers that are alike, and gave false violations

State: fixed

**Found by** a model tester, in an attack on the fix of [N8557](N8557-a-short-rate-limit-stalled-its-shard.md), with no fault.

**How it showed.** Under `at most 2 times in any 2s`, bridges with bounds of 50 ms send events at 0 and 1.92 s, and an exact source one at 1.925 s. That was a violation, though the first two may be 2.02 s apart.

**Cause.** Racing events that cannot be told apart are taken in one order. A guard on `time` was then weighed against the failing event's own bound and the stored ones'. But in another order a racer takes that very step, at its own true time.
For the one-line form a replay had hidden this, since events with unlike bounds start its timer. N8557 removed that replay. A written machine with no timer has always had the fault, in both directions: a later, vague event can also have ended a silence in time.

**Fix.** `AlikeRacers` widens the step's time to the latest that an earlier such racer may have come, and the earliest that a later one may have. The n-th event in true time lies within those.
Running extremes over the slice rule that out in one step if bounds are alike, so only a failure near its limit looks at each racer. The scout leaves such a step to the engine while events from before the cut could race with it.

**Wrong guess.** The argument for N8557 took all bounds to be equal. Its property test passed 2,500 seeds, since it seldom put an exact event just after a vague one, near the limit.

**A second false violation** came from an `if` that reads `time`, as in `use if time > expires at most 2 times`. The bounds then decide whether an event counts at all. Such a rule is replayed again.
With that, which events count is the same in every truth. The n-th of them in true time lies between the extremes above, and so each violation has a true failure of its own.

**Tests.** Three cases of `StoredTimesTest` failed before, two of them with written machines. `AlikeRacersPropertyTest` aims at that shape with twelve rules, drops an event in every third trace, and tries every event at both ends of its bound. It passed 6,000 seeds of each.
