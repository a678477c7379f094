# N7601: a violation that rested on a dropped event was never resolved

State: fixed

**Found by** a tester, which is a model. An order's `paid` was dropped, so its missed deadline was a violation. `shipped` was then accepted, and no resolution followed.

**Cause.** Only a row reported resolutions. A drop makes a case and no row, and `Judge` reported only a case's failures.

**Fix.** `Judge` reports a resolution if the row does not, and every plain world takes a line that resolves. It has the ID that a row would have given it.

**Test.** `ResolutionsTest.aViolationThatRestsOnADroppedEventIsResolved`.

**Left.** If a dropped event's unknown fields decide whether the line is taken, the violation stays open, which is the safe side.
