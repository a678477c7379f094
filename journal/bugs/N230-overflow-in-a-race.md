# N230: a failure that raced with an overflow was a violation

State: partly fixed

**Found by** the simulator, in seed 83002657.

**How it showed.** One event failed. Another, stamped 65 µs later, overflowed in a guard and froze the instance. In truth that came first, so nothing failed.

**Cause.** An event with no `set` and no arrow was taken to change nothing, so its order with others of its kind was never tried. `EveryTruthPropertyTest` excused every slice with an overflow.

**Fix.** Two parts, since whether an event overflows can depend on the instance.

- If its fields overflow in some state with the variables' initial values, it is replayed as a writer that commutes with nothing (`ScenarioSteps.freezes`).
- At an event's failure, each such test that may have come first is tried on the instance that the failing event met (`Margins.mayMeetOverflow`).

**Rejected.** Taking every test with arithmetic for a writer. `time - last < 5s` is one, and more than 8 of them in a race would leave healthy keys in doubt.

**Test.** `OverflowsInRacesTest`.

**Cost.** A test with arithmetic is worked out twice where times have error bounds.

**Left.** A test that overflows only through a variable's value, and only in another order or just after a deadline.
