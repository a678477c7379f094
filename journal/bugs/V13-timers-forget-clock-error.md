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
| Time leaned towards wall clocks that were under a minute off, which made every timer short or long by 100 parts in a million | It no longer leans at all | `ClockHolesTest.wallClocksThatAreALittleAheadShortenNoTimer` and its twin for clocks that are behind |
| The documented reset of cluster time made open deadlines fall due early | An election in which no node remembers a time is a `clock` gap, if rules were ever applied | `ClockHolesTest.anOperatorPutsClusterTimeRightWhileATimerRuns` |

**Cost.** That gap stays until it is dismissed, for rules that never forget. Heartbeats and clock readings between nodes have more fields.
A reboot of every machine with no emitter running on is now a gap even if the wall clocks were right, since nothing can tell. It doubts new keys too, where only the timers that span it need be.
`DelayedPostsTest` and `VouchesTest` had demanded no gap after just such an outage, and now keep an emitter running through it.

## Why the lean went

To move cluster time by 500 ms is to put 500 ms of error into every timer that runs meanwhile, however slowly it is done. The example rules have a timer of 7 days.

| Option | Why not |
|---|---|
| Lean only within a minute of the wall clocks | That was the first fix. It spared only clusters that were hours off |
| Add a term for its duration to each deadline's bound | No bound may pass 1 s, which a timer of three hours would. Alerts would also wait for that second |
| Lean by 3 ms in the longest duration that any rule measures, and state those 3 ms | Sound, but with a timer of 7 days it corrects 0.4 ms a day. A computed duration has no longest |
| Make the lean a gap | It would doubt every timer for hours, to mend a date |

**What that costs.** A step of most wall clocks now leaves a skew until they are set back or an operator resets cluster time. Meanwhile rules that read dates only suspect ([V14](V14-rules-that-read-dates.md)), Kafka's bounds are wider, and past 1 s its records are gaps.
A source that posts its wall clock's times is off by the skew, which its `error_ms` must cover. Hosts that keep time by steps alone, as with `ntpdate`, build such a skew up. A daemon that slews moves the monotonic clock too, and makes none.

**Limits.** If most nodes' monotonic clocks run fast, every duration is short by as much. A restart of every machine makes no gap where there is no uptime to show it, which is on systems other than Linux, or during an upgrade, whose file `clock` is an earlier release's.
