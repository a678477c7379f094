# N6902: alerts are late after a fast fill to 200M instances

State: open

**Found by** a model, in [the runs of `bench/listing`](../open-instances.md#at-200m-instances).

**How it showed.** Three nodes on one machine took 200M instances in under 40 s. For the 85 s that followed, at 20,000 events/s with half of them on random keys in tiles, alerts had a p50 of 1.7 to 2.8 s and a p99 of 2.9 to 4.1 s. That held in three runs, with or without listing. At 20M instances p99 was 0.8 s. How long it lasts is not known.

**Cause.** It was traced at 50M instances on 12 cores, where it is milder. A fill leaves its rows in memory. Some 20 s later they all count as idle, and go to tiles as fast as the threads can write and fold them. An alert waits for two syncs on that disk, and for turns that each copy out two tiles. With 200M that lasts four times as long, with one more round of folds. That this is also the cause there is inferred. The main job has no such tiles.

| The 10 s with the most writing, one run each | MB/s written | Slowest 1% of alerts, ms | Of which the lanes' syncs | The verdict log's | Judging |
|---|---|---|---|---|---|
| Before any tile | 1 | 780 | 1 | 3 | 5 |
| Layers of tiles, 16 writers a node | 1,200 | 1,360 | 160 | 260 | 330 |
| [One directory](../tile-directory.md), 16 writers | 430 | 1,040 | 70 | 150 | 130 |
| And four writers | 460 | 1,010 | 6 | 4 | 240 |

**Fix.** A row is written once, and a node has at most four writers. The bug stays open until it has been run at 200M.

**Test.** `RingEvictorTest.withRoomToSpareTheRowsOfAFastFillLeaveOverTenSecondsAtLeast` is expected to fail: 57% of the tiles are written in one second of event time. It shows the cause. `bench/listing 200000000 16g 15` shows the delay.
