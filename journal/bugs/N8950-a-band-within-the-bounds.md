# N8950: a guard with a narrow band for `time` gave false violations

State: fixed

**Found by** a model tester, on real processes, with no fault.

**How it showed.** `abs(time - last - 1s) > 20ms` was a violation for beats that were stamped 1.03 s apart, with bounds of 50 ms. So was a pair of lines for "early" and "late".

**Cause.** A guard was tried at the two ends of the error. Both failed, and the middle did not.

**Fix.** The ends suffice only for one inequality in the time and one stored time. Any other lines are [evaluated over the whole range](../times-as-ranges.md), both for a failure and where they steer.

**Tests.** `MeasuredTimesTest.aBandThatLiesWithinTheBoundsMayHaveBeenMet`, and the first rules of `MeasuredTimesPropertyTest`. They failed before, as did the tester's script.

**Cost.** Two lines that both fail, and meet at one limit, give a suspect near that limit, since ranges do not show that they leave no room between them.
