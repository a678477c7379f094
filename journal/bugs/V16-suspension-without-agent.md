# V16: bounds that missed a stop of the clock

State: partly fixed

**Found by** a model that reviewed what the docs admit, and reproduced it on real processes.

**How it showed.** A Python host was suspended for 10 s while its agent was down. A timely capture came out 10 s late, with a narrow bound: a false violation.

**Cause.** A new agent has no reading from before the waiting events.

**Fix.** The agent keeps its last reading in the spool folder, with the boot's ID. If the next one finds that the monotonic clock has stopped since, it starts from that reading, and the events are a gap.
Trusting each line's own time was simpler, but an emitter may have had the offset of an earlier boot, and its gap would then reach far back.

**Test.** `ClientTimesTest`. **Cost.** One small write every half second, to the new file `reading`.

Java's bounds also missed a stop of under 20 ms. Two readings no longer narrow each other if the wall clock gained 0.5 ms between them (`ClockHolesTest.theMonotonicClockOfAnEmitter4MsAwayStopsFor8Ms`).

They also missed a time daemon's slew of over 1,250 parts in a million, which moves the wall clock alike.

| The slew | Fix | Test |
|---|---|---|
| One way, and small enough to pass for drift over a long cut | Whatever two readings prove the offset to have moved by may have come at any time between them, at up to a tenth of the time | `ErrorBoundTest.aQuickSlewDuringACutIsWithinTheBounds` |
| Undone before the next reading | The clock is compared with `CLOCK_MONOTONIC_RAW` several times a second, and the excess widens the bounds between those readings (`Slews`, `UnslewedClock`) | `ClockHolesTest.anEmittersMonotonicClockIsSlewedWhileItIsCutOff` |

A new agent missed even a one-way slew since the last agent, unless it looked like a stop. It now widens the bounds of waiting events by what the saved reading proves the offset to have moved, at up to a tenth
of the time to its first reading (`ClientTimesTest.aNewAgentAllowsForASlewEitherWaySinceTheLast`). Always starting from the saved reading would have been simpler, but after an hour with no agent every waiting event would be a gap.

Watching for slews costs the agent a thread. The simulator's emitters have the unslewed clock, unless a test hides it. I did not slew a real kernel's clock, which would have moved it for every process on the machine.

My first version let any proven slew take an event back behind its source's promise. Plain drift then did that too, so only a slew that was seen does.

**Left.** A Java emitter reads the unslewed clock only on Java 22 and later, with native access enabled. Without that it misses a slew that is undone before the next reading, and a forward one in the 1.5 s after its last reading, for which it has made promises.
Since [W27](W27-clocks-at-the-first-upgrade.md) the README states the drift that is assumed as a limit.
The agent, which serves Python and Node, misses a slew that is done and undone while it is not running. Bounds also miss the lift of a lone event by an emitter of 0.1.0.

## Why no design can know

This holds for part of what is left: an emitter that can read no unslewed clock, during a long outage of the cluster.

It has a reading before the outage and one after. In one history its clock runs true. In another it runs a twelfth fast for the first half and as slow for the second, and an event in the middle happens that much sooner. The kernel slews the monotonic clock,
the wall clock and the uptime alike, so it reads the same values and gets the same messages in both. Linux slews by at most about a tenth. A bound that allows for that passes 1 s after some 10 s, which is a gap, and a fault of the cluster's own must make none.
An oscillator that truly wavers shows in no clock at all.

An emitter of 0.1.0 sends only the lifted time. A lone event that a tag lifted by 500 ms and that was 500 ms on its way is the same bytes, at the same moment, as one that happened 500 ms later.

## What could be known, and was not built

Where only the emitter is cut off, a bound of a tenth of the time to the nearest reading would need no unslewed clock. But the emitter cannot tell that from an outage of the cluster. It would make races of events 200 ms apart after any cut of a few seconds,
which the simulator's oracle counts as needless doubt.

The product allows 1,250 parts in a million. The kernel's own discipline stays within 500. chrony goes up to 83,333, unless it is given `maxslewrate 500`.

With no agent running, Node has no unslewed clock, so the argument above holds for it. Python has one, and could write it into each line, for a second reading of a clock for each event and a new format. That was not built.

A thread's CPU time is not slewed, so a short spin could measure the monotonic clock's rate without native access. The argument above overlooks that. It was measured in Java, on busy cores, with no slew applied.
Of 400 spins of 0.1 ms, 193 showed a rate beyond the 625 parts in a million that count as a slew, and of 400 spins of 1 ms, 305 did. A tenth were beyond 2,600.
So as it stands it would widen healthy bounds. Filtered, it might show chrony's fastest slews, but not those of a few thousand. It was not built, and the argument is no full proof.
Python and Node emitters that send without an agent watch for no slew either. Their bounds cover a one-way slew between two readings, but not one that is undone.

`ClockHolesTest.butNotIfItIsSlewedFaster` shows what is left, and is expected to fail.
