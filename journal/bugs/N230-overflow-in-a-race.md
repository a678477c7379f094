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

**Limit.** Small steps are not looked at. To overflow, over a million of them must race in one binding, or a guard must multiply their total by as much. [The semantics](../../docs/semantics.md#where-races-are-not-exact) says so.

**Tests.** `OverflowsInRacesTest.soAreLaterFailuresIfATotalOverflowsOnlyInAnotherOrder`, which was the known bug, and the four after it.
