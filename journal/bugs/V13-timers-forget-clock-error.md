# V13: timers forgot the error of cluster time

State: partly fixed

**Found by** models that reviewed what the docs admit, and checked the promises on real processes: 95 and 142 false violations in two runs.

| How it showed | Fix | Test |
|---|---|---|
| The leader's clock ran fast, and every timer was short | Cluster time runs at the median of the nodes' rates, as far as round trips prove them (`ClockRates`) | `ClockHolesTest.theLeadersMonotonicClockRunsFast` |
| Wall clocks that were 15 to 35 ms ahead after a power cut were believed over exact witnesses | A wall clock counts as borne out only within 1 ms of a witness | `ClockHolesTest.timeComesBackALittleAheadAfterAnOutageOfEveryNode` |
| Every clock had gone back, or every witness was rough, and nothing said so | The first lane logs a `clock` gap | `WrongClocksTest.anOutageWhoseLengthNoClockCanTellIsAGap` |
| Wall clocks were set while every machine restarted and no emitter ran on | That is the same gap, since nothing measured the outage. It now holds only the event types of rules with timers or `time` | `ClockHolesTest.wallClocksAreSetWhileEveryMachineRestartsAndNoEmitterRuns` |
| The first fix of rates took one stop of the leader's clock for a rate of 26%, and time gained 255 ms. The simulator's check of true time found it | Each round trip must fit the rate by itself, and short ones, which fit any, do not count | `ClockRatesTest`, seed 62000312 |
| Time leaned for years towards wall clocks that were hours off | It leans only within a minute of them | `ClusterTimeTest.timeSurvivesEveryNodeLeadingAndRestartingInTurn`, which had used up its 2 ms on that |

**Cost.** That gap stays until it is dismissed, for rules that never forget. Heartbeats and clock readings between nodes have more fields.
A reboot of every machine with no emitter running on is now a gap even if the wall clocks were right, since nothing can tell. It doubts new keys too, where only the timers that span it need be.
`DelayedPostsTest` and `VouchesTest` had demanded no gap after just such an outage, and now keep an emitter running through it.

**Left.**

- Leaning towards wall clocks that are under a minute off shortens or lengthens timers by 100 parts in a million, as a test in `ClockHolesTest` shows that is expected to fail. Without leaning, a step of the wall clocks would leave dates,
  and sources with their own times, wrong for good. The fix is a term for its duration in each deadline's bound. A row keeps that bound in four bits that end at 1 s, which a timer of three hours would pass, so it was not tried.
- A restart of every machine makes no gap where there is no uptime to show it, or if the file `clock` is an earlier release's.
