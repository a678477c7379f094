# V16: bounds that missed a stop of the clock

State: partly fixed

**Found by** a model that reviewed what the docs admit, and reproduced it on real processes.

**How it showed.** A Python host was suspended for 10 s while its agent was down. A timely capture came out 10 s late, with a narrow bound: a false violation.

**Cause.** A new agent has no reading from before the waiting events.

**Fix.** The agent keeps its last reading in the spool folder, with the boot's ID. If the next one finds that the monotonic clock has stopped since, it starts from that reading, and the events are a gap.
Trusting each line's own time was simpler, but an emitter may have had the offset of an earlier boot, and its gap would then reach far back.

**Test.** `ClientTimesTest`. **Cost.** One small write every half second, to the new file `reading`.

Java's bounds also missed a stop of under 20 ms. Two readings no longer narrow each other if the wall clock gained 0.5 ms between them (`ClockHolesTest.theMonotonicClockOfAnEmitter4MsAwayStopsFor8Ms`).

**Left.** They still miss a slew of over 1,250 parts in a million that is undone before the next reading, which has a test that is expected to fail. A real slew moves the wall clock alike, so it shows nowhere. They also miss the lift of a lone event by an emitter of 0.1.0.
