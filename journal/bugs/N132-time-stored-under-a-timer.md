# N132: a deadline had the bound of its timer, and not of the time that it counts from

State: fixed

**Found by** a model, by trying the documented limits of races.

**How it showed.** A `bill` with a bound of 0.4 s stored its time while a fixed timer ran. That timer led to a deadline 5 s after the stored time. A payment
that missed it by 0.1 s was a false violation.

**Cause.** A timer hands its own bound on to the next deadline, and a line without an arrow leaves that bound as it is.

**Fix.** Such an event, if its bound is over 4 ms, starts a race in which the running timer is at least as uncertain.

**Test.** `StoredTimesTest.inADeadlineThatATimerStartsLater`.

**Cost.** The running timer counts as uncertain too, and the binding is kept in memory until its instance ends.
