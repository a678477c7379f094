# N8960: a time that an overtaking event had stored was taken as exact

State: fixed

**Found by** a variant of `MeasuredTimesPropertyTest` with bounds of up to 400 ms, at seed 265.

**How it showed.** An exact event fails as too soon after a stored time. A vague one is stamped just after it, and may truly have stored that time, 359 ms before. That was a violation.

**Cause.** Each event is marked with the worst error of the times that were stored before it in the trace. In another order it meets those of later events too.

**Fix.** Where an order has taken later writers first, an event's mark includes their errors. A reader gets those of all its later racers.

**Not used.** Marking each event with its later racers' errors from the start. A failure of exact events would then be a suspect for any vague event just after it, also in the one-line forms.

**Test.** Two cases of `GuardsOnTheTimeTest.aTimeThatAnOvertakingEventStoresHasItsBound` failed before.
