# V20: needless gaps that never ended

State: fixed

**Found by** a model that ran 10,000 new simulator seeds.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A cut of 3 to 6 s made a `clock` gap | The wait for a better reading counted from the question, so an answer that the cut held up had used it up | A wide reading counts only after eight more were no better | `ShortCutTest`, `SlowReadingsTest` |
| A step of the nodes' wall clocks gave a new source's first events a bound of 5 s | Its first reading, from a node that was unsure for a moment, bounded all earlier events | The first good reading replaces rough ones | `WallClockStepTest` |
| A stale frame after a move was a `vanished` gap | A frame from an overtaken connection was taken for the source going on after its last hello | Only the source's present connection counts | `OvertakenFrameTest` |

The row's last part, one zero byte in a refused post, was fixed with V7.

**Cost.** On a network whose every round trip takes over a second, events wait for eight more of them.
