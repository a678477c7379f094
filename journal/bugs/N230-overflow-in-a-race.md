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

**Left.** A test or a sum that overflows only through a variable's value, and only in another order than the trace's. Later failures of that binding are violations, though in that order it is frozen.
It takes a stored value near the limit of its type. `OverflowsInRacesTest.alsoIfItTakesAVariableAndAnotherOrder` is the known bug. Three designs were worked out, and none was built:

| Way | Why not |
|---|---|
| Make it a writer if it overflows with the trace's values | It misses a value that a racing event sets or overwrites. Bindings whose events commute are not replayed, so twins would differ by what else had picked one |
| Mark the binding for good after the replay | The same difference, for the failures that race with the test |
| Try each overlapping test in each scenario of each group, and add a frozen scenario | It is complete but for sums. All such tests near a pending writer must be stored with it, and one near no writer needs a move of its own. This is the one to build |
