# N7600: a violation stayed open if its resolution had the same time

State: fixed

**Found by** a tester, which is a model. A log had a failing and a resolving line in one millisecond. The instance moved on, but `alerts --open` listed the violation for good.

**Cause.** A resolution ended only violations with an earlier time. The open list, both pagers and the console each compared times, and no verdict said more.

**Fix.** `StepOrder` orders two verdicts as the trace orders their steps. Verdicts of a rule that resolves carry their event's `sequence` for that. [The options](../order-of-endings.md).

**Test.** `ResolutionsTest.withinAnInstantAResolutionEndsOnlyEarlierSteps` and `andNoDeadlineOfThatInstant`, `OpenViolationsTest.aResolutionEndsTheEarlierStepsOfItsInstant`, `PagerDutyTest.andOnlyTheEarlierStepsOfItsOwnInstant`.

**Cost.** A few bytes for each such verdict.

**Left.** A verdict that 0.4.0 made has no sequence, so a tie within one source leaves it open. Sources of one name are [N8611](N8611-endings-ignore-incarnations.md).
