# N230: a failure that raced with an overflow was a violation

State: partly fixed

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

**Left.** Racing sums whose total overflows only in another order than the trace's. Later failures of that binding are violations, though in that order it is frozen.
It takes a total within the racing amounts of its type's limit. `OverflowsInRacesTest.soAreLaterFailuresIfATotalOverflowsOnlyInAnotherOrder` is the known bug.
Sums that commute are never replayed, and a mark from a replay that something else had caused would differ between twins. So a fix must watch every addition to every total.
