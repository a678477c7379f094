# N6350: in a race of over 8 events, a check with no arithmetic was not tried in other places

State: fixed

**Found by** `SmallRacesTest`, when the short cut for [sums far from their limits](../untried-races.md) used the same test and broke an older case.

**How it showed.** A rule has `on x set total = total + n` and `on y if total > 5 fail "over" -> done`. One `y` passes, and races with twelve `x` that are stamped after it. A later `y` fails, and was a violation.
Had the first come last, it would have failed and ended the total, and the later one would have passed. So the violation may be at a step that broke nothing. The code is the same in 0.3.0.

**Cause.** A large race of sums goes untried if no order makes one of them fail. That test shared its code with the test for overflows, and so looked only at events whose lines compute.

**Fix.** It looks at every sum.

**Test.** `SmallRacesTest.soDoesOneThatACheckWithNoArithmeticMayHaveEndedInALargeRace`, which failed without the fix.
