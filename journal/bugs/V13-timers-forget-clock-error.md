# V13: timers forgot the error of cluster time

State: fixed

**Found by** models that reviewed what the docs admit, and checked the promises on real processes: 95 and 142 false violations in two runs.

| How it showed | Fix | Test |
|---|---|---|
| The leader's clock ran fast, and every timer was short | Cluster time runs at the median of the nodes' rates, as far as round trips prove them (`ClockRates`) | `ClockHolesTest.theLeadersMonotonicClockRunsFast` |
| Wall clocks that were 15 to 35 ms ahead after a power cut were believed over exact witnesses | A wall clock counts as borne out only within 1 ms of a witness | `ClockHolesTest.timeComesBackALittleAheadAfterAnOutageOfEveryNode` |
| Every clock had gone back, or every witness was rough, and nothing said so | The first lane logs a `clock` gap | `WrongClocksTest.anOutageWhoseLengthNoClockCanTellIsAGap` |
| Wall clocks were set while every machine restarted and no emitter ran on | That is the same gap, since nothing measured the outage. It now holds only the event types of rules with timers or `time` | `ClockHolesTest.wallClocksAreSetWhileEveryMachineRestartsAndNoEmitterRuns` |
| The first fix of rates took one stop of the leader's clock for a rate of 26%, and time gained 255 ms. The simulator's check of true time found it | Each round trip must fit the rate by itself, and short ones, which fit any, do not count | `ClockRatesTest`, seed 62000312 |
| Time leaned for years towards wall clocks that were hours off | It leans only within a minute of them | `SkewCorrectionTest` |
| The lean made every timer short or long by 100 parts in a million | It waits for a skew of over 100 ms that has lasted a minute. Nodes then add 6 ms to their bounds, and it starts 70 s later, when every timer of up to a minute has begun with such a bound (`Lean`) | `ClockHolesTest.wallClocksThatAreALittleAheadShortenNoTimer`, its twin for clocks that are behind, and `SkewCorrectionTest` |
| A timer of over a minute was still wrong by one part in 10,000 | The lean moves by 6 ms in the longest duration that any rule measures, and waits that long before it starts. Above an hour there is none (`Durations`, `Lean`) | `ClockHolesTest.norDoTheyShortenATimerOfTenMinutes`, `SkewCorrectionTest`, `DurationsTest` |
| A restart of every machine made no gap during an upgrade | An earlier release's file `clock` counts too. That of 0.1.0 names no boot, and is taken to be of an earlier one if it seems older than the uptime | `ClockHolesTest.andTheNodesAreUpgradedMeanwhile`, `evenFromTheFirstRelease` |
| The documented reset of cluster time made open deadlines fall due early | An election in which no node remembers a time is a `clock` gap, if rules were ever applied | `ClockHolesTest.anOperatorPutsClusterTimeRightWhileATimerRuns` |

**Cost.** That gap stays until it is dismissed, for rules that never forget. Heartbeats and clock readings between nodes have more fields.
A reboot of every machine with no emitter running on is now a gap even if the wall clocks were right, since nothing can tell. It doubts new keys too, where only the timers that span it need be.
`DelayedPostsTest` and `VouchesTest` had demanded no gap after just such an outage, and now keep an emitter running through it.

A folder of an earlier release that is opened after a reboot, or on another machine, has that gap too. So `OldDataFoldersTest` dates its archives' clocks to the present, except in one test.

While time leans, events that are 12 ms further apart race, and a clock reading has one more field.

With a rule that measures over an hour, as the example rules do, a step of most nodes' wall clocks is no longer mended by itself. Until an operator resets cluster time, rules that read dates only suspect, and Kafka's bounds
are wider by the step, which from about 1 s makes its records gaps. `status` says so, and gives the remedy. A step of over a minute always had that effect.

## The lean

To move cluster time by 500 ms is to put 500 ms of error into every timer that runs meanwhile, however slowly it is done. The example rules have a timer of 7 days.

| Option | Why not |
|---|---|
| Never lean | It was built, and made every timer right. But one step of the wall clocks then left rules that read dates suspecting, and Kafka's records gaps, in every cluster. It was undone |
| Never lean, and convert dates and Kafka's times by the skew | The engine would need a second time in every guard and deadline, which changes with the log. A record does not say whether it was stamped before the step or after, so a backlog would be converted wrongly. Not built |
| Add a term for its duration to each deadline's bound | A row keeps only the bound that its timer began with, before any lean was known. Races, gaps and the scout each work from that. No bound may pass 1 s either, which a timer of three hours would, so it too must lean by at most 1 s in the longest timer. Stored times and timers that follow each other would each need the term as well. Not built |
| **Lean by 6 ms in the longest duration that any rule measures** | Chosen in the end. With a timer of 7 days it is never leaning, for which I first rejected it. But that leaves doubt that is reported and has a remedy, where the faster lean left false violations |
| Widen bounds by all that the longest timer needs | Every hand-off within a second would race, for days |
| Make the lean a gap | It would doubt every timer for hours, to mend a date |

## The upgrade from 0.1.0

Release 0.1.0 stored only the time and its distance from the wall clock. If the wall clocks are set during the upgrade from it, and no emitter runs, nothing shows that unless the outage then seems longer than the uptime.
So since [W27](W27-clocks-at-the-first-upgrade.md) every such upgrade is a gap, as is an outage on a system with no uptime.

**Left.** If most nodes' monotonic clocks run fast, every duration is short by as much, which no design can know.
