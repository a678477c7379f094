# N8457: a rule was suspended for memory while its copy was still working off a burst

State: fixed

**Found by** a model, on real processes, in [an attempt at a backlog of ten minutes](../ten-minutes-of-backlog.md).

**How it showed.** A burst filled three small nodes' memory with windows, 4 s into its events. The copies had taken in over 20 s of it, which took them three minutes to check. A rule was suspended after one.

**Cause.** The 60 s of a full memory ran while the copy worked. So whether a short burst cost a rule depended on how quick the CPU was.

**Fix.** Only the time counts in which the copy does not get on. What it has taken in is bounded, so the suspension still comes if the memory stays full.

**Test.** `RuleSharesTest.aFullMemorySuspendsNoRuleWhileTheCopyStillHasEventsToWorkOff`, which failed without the fix. The burst of that run outlasted what was taken in, so there it would only have come later.

**The first fix counted any rule's events.** A tester (a model) showed that a delayed feed then put the suspension off by its whole delay, while all else stood still. Now the furthest rule must get on too. `RuleSharesTest.eventsOfARuleThatTrailsTheOthersDoNotPutThatOff` failed before.

**Cost.** Lanes push back for that much longer before a suspension.
