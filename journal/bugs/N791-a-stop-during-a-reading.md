# N791: a short stop during a reading of the clock gave false violations

State: fixed

**Found by** `ClockHolesTest.theMonotonicClockOfAnEmitter4MsAwayStopsFor8Ms`, after other changes had shifted when emitters ask for the time. Five of its twenty stops gave a false violation. Release 8f41992a has the same code.

**Cause.** An emitter sees a stop of under 20 ms only by its wall clock, when the next answer arrives, and marked that one reading as following the stop. If the stop came while the answer was on its way, the node had read its clock before it.
The next reading was then narrowed by that one, as if nothing had stopped, so the events between them had bounds that ended too early.

**Fix.** A reading may follow a stop as long as the one before it was asked for before the stop was seen.

**Test.** `StopDuringAReadingTest`, which depends on no schedule.

**Cost.** After such a stop, bounds stay as wide as one round trip for one more reading.
