# N8962: a total that one race had left in doubt was taken as exact in a race of sums

State: fixed

**Found by** a model tester, on real processes, with no fault. Release 0.4.0 has it too.

**How it showed.** A spend of 60 raced with a reset. Later a spend of 120 raced with a refund of 30, against a limit of 100. With both pairs swapped nothing fails, yet it was a violation. The same held for an observer of the total.

**Cause.** A replay has a scenario for each total, but takes sums in the trace's order. `Margins` weighs their other orders, but did so only for the trace's total.

**Fix.** The replay notes the instances that a failing sum or observer meets in each scenario, and `Margins` weighs each. That can only make a suspect of a violation, and only while scenarios differ. Nothing more is stored.

| Not used | Why |
|---|---|
| A suspect for each failure that has racers and meets another instance | After one race with a reset, a busy total far over its limit would give only suspects |
| One slack that covers all the scenarios | A slack goes both ways, so a larger total would excuse a failure too |

**Test.** Two cases of `TwoRacesTest` failed before. A fuzzer that was not kept tried five such rules on 3,000 slices of seven events, each against 150 true histories. Slices with a false violation went from 17 to none, and violations from 6,867 to 6,813.

**Cost.** One more weighing for each scenario, at each such failure. It was not timed.

**Left.** Other totals are not noted for a step in the middle of a group whose orders are tried, nor for an instance that a scenario's timer makes just before the step. The fuzzer, whose rules had no timers, found no false violation there.
