# V16: bounds that missed a stop of the clock

State: fixed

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
| Undone before the next reading | The clock is compared with `CLOCK_MONOTONIC_RAW` several times a second, and the excess widens the bounds between those readings (`Slews`, `UnslewedClock`) | `EmittersSlewTest.anEmittersMonotonicClockIsSlewedWhileItIsCutOff` |

A new agent missed even a one-way slew since the last agent, unless it looked like a stop. It now widens the bounds of waiting events by what the saved reading proves the offset to have moved, at up to a tenth
of the time to its first reading (`ClientTimesTest.aNewAgentAllowsForASlewEitherWaySinceTheLast`). Always starting from the saved reading would have been simpler, but after an hour with no agent every waiting event would be a gap.

Watching for slews costs the agent a thread. The simulator's emitters have the unslewed clock, unless a test hides it. I did not slew a real kernel's clock, which would have moved it for every process on the machine.

My first version let any proven slew take an event back behind its source's promise. Plain drift then did that too, so only a slew that was seen does.

## With no unslewed clock

Java reads that clock only from version 22, with native access enabled, and Node cannot. Python and Node without an agent watched for no slew at all. And no emitter allowed for a slew before its first reading.

**Fix.** Python now looks at the unslewed clock at each event and reading. Java and Node measure the monotonic clock's rate against their thread's CPU time, which Linux does not slew (`SlewGauge`, `slews.js`).
They do so four times a second, and only once no reading has come for 1.5 s, so healthy bounds and CPU do not change. Where there is no exact CPU time they assume a tenth, the most that Linux allows. Go always has an agent.

An earlier attempt gave up on CPU time, since half of its spins showed a false slew. Two things made it work. Each end of a spin takes the quickest of three readings of both clocks. And an interruption can only make the monotonic clock seem fast,
so one clean spin settles it.

| Measured on cores with a load of 40 | Result |
|---|---|
| Java, single spins of 0.2 ms, no slew | -617 to 180,000 in a million. Four fifths within 175 |
| Java, `SlewGauge`, no slew | 0 in all of 2,000 measures, which took 0.4 ms each. The first took 50 ms, to load classes |
| Java, `SlewGauge`, with a preloaded library that slews by 83,333 | 82,498 to 83,729 in 200 measures, of 3.5 ms each |
| Node, spins of 1 ms, no slew | One within 400 after at most 3 spins, in all of 200 measures |

| Option | Why not |
|---|---|
| Assume a tenth wherever there is no unslewed clock | That is every Java application without a flag. A stall of 10 s would give bounds of 500 ms, and one of over 20 s a gap |
| Link the native call without leave | The JVM prints a warning, and Java 17 has no such call |
| Measure at all times | It would add noise to healthy bounds, for slews that are undone within 1.5 s |

**Test.** `EmittersSlewTest.orIsSlewedFaster`, which was expected to fail, `evenIfItCannotMeasureThat` and `withNoSlewSuchACutHidesNoViolation`. The simulator only models the measure, which `SlewGaugeTest` checks.
`ClientSettingsTest.aSlewThatIsUndoneDuringACutIsWithinTheBounds` slews real Python and Node processes, and both failed before by 160 ms.

## While nothing watches

A slew could be done and undone between two agents, or between the death of an emitter and the adoption of its events. The second case was worse than I had written: an adopter missed even a one-way slew, and could go back on a promise with no gap.

**Fix.** Time that nothing watched now widens the bound by a tenth of its length, the most that Linux allows. What the emitter left behind narrows that again.

| Emitter | What it leaves | With no slew, after 30 s |
|---|---|---|
| Python, Go | Beside each event, the monotonic clock's lead on `CLOCK_MONOTONIC_RAW`. A new agent compares it with its own | No wider than before |
| Node | The lead that the agent last wrote down, and how far its measures of the rate say that it may have moved since | About 12 ms wider. Up to 150 ms in the first 1.5 s, before it measures |
| Java | In its spool's header, at each tick: its last reading, the slew that it has seen, and when it last looked (`ClockNote`) | Up to 25 ms wider, for events after the last tick |
| Python and Node without an agent | Only their last reading, as before | A tenth of the time from it: up to about 100 ms if the cluster was in reach |
| A Java process that never reached its cluster | The slew that it has seen, and when it last looked | A tenth of the time in which neither it nor its adopter ran: see [N4125](N4125-scenarios-failed-on-starved-cores.md) |
| Clients of 0.3.0, or a Node process that never saw an agent | Nothing | A tenth of the wait, so a gap after 10 s |

| Option | Why not |
|---|---|
| Always assume a tenth | Every restart of an agent that took 10 s would be a gap |
| A line or a file for each change of the lead | An agent resumes in the middle of a log, and would have to find the note before it. An agent of 0.3.0 takes an unknown line for damage |
| The lead in Java's spools too | Most applications' JVMs cannot read it |

**Test.** `ClientTimesTest.andForOneThatIsUndoneBeforeItStarts`, which was expected to fail, and `aNotedLeadProvesThatThereWasNone`. Three of the five cases of `ErrorBoundTest.soIsOneThatEndsAfterTheEmittersDeath` failed before.
`ClientSettingsTest.aSlewWhileTheAgentIsDownIsNotedBesideTheEvent` slews real Python and Node processes. No test slews a copy that is adopted without an agent.

**Cost.** Two more readings of a clock in Python's and Go's `emit`, and about 20 bytes a line. The clients' folders are of version 3, which an agent of 0.3.0 refuses.

**Left.** Without an unslewed clock, a slew that is undone within 1.5 s of a reading is missed too. Bounds also miss the lift of a lone event by an emitter of 0.1.0, which sends only the lifted time.
