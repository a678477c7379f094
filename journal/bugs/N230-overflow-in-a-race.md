# N230: a failure that raced with an overflow was a violation

State: fixed

**Found by** the simulator, in seed 83002657.

**How it showed.** One event failed. Another, stamped 65 µs later, overflowed in a guard and froze the instance. In truth that came first, so nothing failed.

**Cause.** An event with no `set` and no arrow was taken to change nothing, so its order with others of its kind was never tried. `EveryTruthPropertyTest` excused every slice with an overflow.

**Fix.** Two parts, since whether an event overflows can depend on the instance.

- If its fields overflow in some state with the variables' initial values, it is replayed as a writer that commutes with nothing (`ScenarioSteps.freezes`).
- At a failure, each such test that may have come first is tried on the instance that the failing event or deadline met (`Margins.mayMeetOverflow`).

**Rejected.** Taking every test with arithmetic for a writer. `time - last < 5s` is one, and more than 8 of them in a race would leave healthy keys in doubt.

**Tests.** `OverflowsInRacesTest`. `EveryTruthPropertyTest` has lost its excuse. A sum that overflows is tried at a failure as a test is.

**Cost.** A test with arithmetic is worked out twice where times have error bounds.

**Since then.** [W23](W23-races-that-meet-other-doubt.md) replaced the first part. A test is tried in every scenario that it may have met, so a variable's value counts too.

## Totals that overflow only in another order

Sums that commute are never replayed, and a mark from a replay that something else had caused would differ between twins. So a fix must watch every addition to every total.

| Option | Why not |
|---|---|
| Work out every racing sum's amounts ahead of the rows | Each event of a hot total would be decoded and stepped twice |
| Look at the total only at a failure | By then it may be small again, or its instance may have ended |
| Doubt every binding with large numbers | A decimal total of a few million is healthy |

**Fix.** The arithmetic, which already checks for an overflow, also notes a *large* step: a result from an eighth of the type's limit, or two operands over 2^-22 of it. Such a step leaves the short cuts,
and the rows show it to `Margins`. That steps it and each of its racers at the extremes of what the others can add. If one overflows, the binding is marked as frozen in another order, from that step on.
Being large costs time, and by itself no doubt. A failure gets the same test, since the sums that overflow before it may follow it in the trace. The scout leaves a slice with a large step to the engine.

**What failed.** My first test moved each total by twice all the racing amounts. That counted an event's own amount again, and `EveryTruthPropertyTest` found two needless suspects.

**Tests.** `OverflowsInRacesTest.soAreLaterFailuresIfATotalOverflowsOnlyInAnotherOrder`, which was the known bug, and the four after it.

## Small steps that overflow together, or in a guard

That test of a large step was on each operation alone. It missed a guard that multiplies a total (`v * 1000000000000`, with amounts of ten million that cancel in the trace), a product with too many places,
a divisor that passes zero among more than 8 sums, and over a million small sums. Each gave a false violation.

**Fix.** `TotalLimits` works out from the rule's text the largest size at which all arithmetic on its totals fits, even if each is three times that. A step is large if a total or an operand is over that size, or if its
amount times the events that race with it is over twice that. The short cuts take the events of their whole window for the racers, and `Margins` counts them exactly, so twins agree. A test that divides by a total is always
large, and may overflow if the divisor has both signs among the corners. The arithmetic no longer keeps a flag, so a rule with no total pays nothing.

| Option | Why not |
|---|---|
| One limit for any number of racers | For 2^31 of them, a decimal amount of 230 would be large |
| Calling over four million racers a crowd | A gap is taken to hold no overflow, so that would only move the hole |
| Every step whose guard multiplies is large | `refunds > 0.2 * sales` is common, and a large step costs a step for each racer |

**A wrong guess.** I expected `v * v` and divisions to fail among a few sums too. They did not: those races are replayed.

**It errs towards doubt** where a guard such as `v != 0` protects a divisor that takes both signs in one race.

**Tests.** The three `alsoIfAGuard` tests, and `alsoIfItTakesAllOfManySmallSums`, in which it takes over 900 of 1,000 sums. No test has a million, and no constant in the code does either.
