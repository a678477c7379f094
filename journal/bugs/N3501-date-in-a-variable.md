# N3501: a date in a variable was judged though the clocks were off

State: fixed

**Found by** a tester, which is a model, with `finds/clocks/date_in_a_variable_is_judged_under_skew.py`. With cluster
time 8 s from the wall clocks, three rules gave violations for a message that was in time.

**Cause.** A variable counted as an event's time if any line set it from `time`. So one that held a date or else `time +
1h` was not seen to be a date, and nor was `expires - time`.

**Fix.** A variable that is set from `time` on one line and otherwise on another, or that moves against it, is a date
wherever it is read.

**Test.** `DatesTest`.

**Cost.** Such rules only suspect while the clocks are off. This does not wait for level 2, so until all nodes are
upgraded one twin may report a violation where the other reports a suspect.
