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

## Why no design can know

An emitter has a reading at 0 s and the next at 2.06 s, and is cut off in between. In one history its clock runs true, and an event happens at 1.083 s. In another it runs a twelfth fast for a second and then as slow, and
the event happens at 1 s. The kernel slews the monotonic clock, the wall clock and the uptime alike, so every value that the emitter can read is the same in both, and so is every message. The same can be built for any drift that a bound allows, by a faster slew.

So the only bound that is true of every clock is the whole stretch between the two readings. An outage of the cluster of over a second would then make a gap of every event emitted during it, and a fault of the cluster's own must make none.
Each design must assume some greatest drift, and this one takes 1,250 parts in a million. The kernel's own discipline stays within 500. chrony goes up to 83,333, unless it is given `maxslewrate 500`.

Linux has a clock that is never slewed, `CLOCK_MONOTONIC_RAW`. Java 17 cannot read it without native code, nor can Node. It would also not show an oscillator that truly wavers.

An emitter of 0.1.0 sends only the lifted time. A lone event that a tag lifted by 500 ms and that was 500 ms on its way is the same bytes, at the same moment, as one that happened 500 ms later.
