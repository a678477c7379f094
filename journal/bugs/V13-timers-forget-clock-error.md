# V13: timers forgot the error of cluster time

State: partly fixed

**Found by** models that reviewed what the docs admit, and checked the promises on real processes: 95 and 142 false violations in two runs.

| How it showed | Fix | Test |
|---|---|---|
| The leader's clock ran fast, and every timer was short | Cluster time runs at the median of the nodes' rates, as far as round trips prove them (`ClockRates`) | `ClockHolesTest.theLeadersMonotonicClockRunsFast` |
| Wall clocks that were 15 to 35 ms ahead after a power cut were believed over exact witnesses | A wall clock counts as borne out only within 1 ms of a witness | `ClockHolesTest.timeComesBackALittleAheadAfterAnOutageOfEveryNode` |
| Every clock had gone back, or every witness was rough, and nothing said so | The first lane logs a `clock` gap of every type | `WrongClocksTest.anOutageWhoseLengthNoClockCanTellIsAGap` |

**Cost.** That gap stays until it is dismissed, for rules that never forget. Heartbeats and clock readings between nodes have more fields.

**Left,** each with a test in `ClockHolesTest` that is expected to fail:

- Wall clocks are set ahead while every machine restarts and no emitter runs. One line would make that the same gap. But it cannot be told from any reboot of a whole cluster, which would then put every rule
  in doubt, where only the timers that span it need be. That takes a kind of gap that touches deadlines alone.
- Leaning towards the wall clocks shortens or lengthens timers by 100 parts in a million. Without leaning, a step of the wall clocks would leave dates, and sources with their own times, wrong for good.
