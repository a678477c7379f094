# N315: a time that a timer stored forgot the error of the event that started it

State: fixed

**Found by** the simulator, in seed 94008093.

**How it showed.** An event that was lifted by 410 ms started a timer, whose line did `set t = time`. A later event failed on `time - t <= 2500ms`, with 2.25 s by the stamps and 2.66 s in truth. That was a false violation.

**Cause.** `StoredTimes` remembers a badly timed event only if one of its own `on` lines stores `time`. A deadline is as wrong as the event that began its timer, but `after` lines are not looked at.

**Fix.** If an `after` line stores `time`, every trigger that enters a state with a timer counts as storing, and its error is remembered for as much longer as the timers add up to.

**Test.** `TimesThatTimersStoreTest`, and the seed.

**Cost.** After a badly timed event, such a rule allows for its error in more guards.
