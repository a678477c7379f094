# N6701: with large tiles, alerts are late on nodes that have nothing to spare

State: open

**Found by** a model, in [runs of `long-lived` and `pile-up-tenth`](../tiles-measured.md#large-states-that-stay-prompt).

**How it showed.** At full size, with no page cache and a disk that two other clusters used, `long-lived` fell behind from 145 s and was stopped 50 s behind. Its nodes used 3 cores of 8. `pile-up-tenth` was checked at about half of its load, and was stopped 180 s behind.

On two crowded nodes of one core, a forced cut made alerts 15 s late, and the pieces had not loaded after 70 s. Restarts made them 18 and 33 s late. When trailing copies fetched their twins' state, alerts went from 2 s to 50 s. Only that last run was judged, and no verdict was wrong.

**Causes and fixes.** [The directory's entry](../tile-directory.md) has the runs.

| Cause | Fix |
|---|---|
| The disk was full of folds: a row was written three or four times, and twice each time if it had a deadline. A shard's reads, and the logs' syncs, waited behind them | A row is written once |
| The kernel read up to 8 MB ahead for one row | Tiles are read with no read-ahead |
| With a tenth, rows in use went to tiles and back | Idle rows go first, and apart from them |
| Each piece of a cut got every tile | It gets its own rows |
| A donor read each tile twice on its shard's thread | Another thread checks it |

At full size `pile-up-tenth` then had a p99 of 1.5 s. `long-lived` with no page cache, at the full load for each core, had 0.8 to 1.1 s on two nodes until its kill. On three it had 1.97 s with the kill and the restart. Each is one run, with every verdict right.

**What is open.** On nodes of one core that had no CPU to spare, a forced cut made alerts 3.3 s late, and a restart 2.3 s. The restarted node needed 37 s until both copies ran, since one took its twin's state. A copy that loads still keeps its rows until memory is tight, so the live copies send theirs to tiles.

**Tests.** `TileSetTest.rowsThatStayAreWrittenOnceHoweverManyTilesThereAre` and `ColdSnapshotTest` count the bytes. Of what is open, `RingEvictorTest.aCopyThatLoadsIdleRowsSendsThoseToTilesAndNotALiveCopysRowsInUse` shows the last part, and is expected to fail: 74,000 of a live copy's rows in use go to tiles. The delays have no test, since simulated turns take no time.
