# N390: a gap that could avert another order's failure did not hold a violation back

State: fixed

**Found by** a model that fixed [V11](V11-withdrawals-that-never-came.md), and tried a gap in place of its late event. It was shown on the engine alone.

**How it showed.** A false violation. An event fails at 2.69 s. In the other order of a race it is ignored, and a timer fails instead, by 3.8 s. A gap from 3.4 s may hold the event that stops that timer.

**Cause.** A failure looked ahead for gaps only as far as its own bound.

**Fix.** It looks as far as the time by which every order had failed (`Edges.latestInAnyOrderNs`).

**Tests.** The cases with a gap of `CoincidencesTest.aMissingEventMayAvertTheFailureThatAnotherOrderHasLater` and `alsoIfThatIsLaterThanAnyOneBound`, which fail without the fix.

**What failed.** The time that a replay has reached would not do, since it depends on where the replay began. Only the moves from the failure's own on count.
