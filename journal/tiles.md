# Tiles: one file format for cold state, checkpoints and moves

**This is not in the product yet.** [The patch](tiles/rings-in-tiles.patch) comes after [that of N6101](bugs/N6101-suspect-with-another-message.md).

## The problem

Rings could not go to disk. When memory was full their rows became the engine's, at three times the size, and a hit read a whole page in two blocking reads. Each checkpoint rewrote all state: 951 MB at 40M instances, with a restart of 35 s. A prototype of sorted, immutable files took a fifth of tuned RocksDB's CPU.

## What is built

Package `tiles` knows rows as a hash, a kind, a due time, parents' hashes and any bytes. `rings.ColdRings` is its first user. A ring's row and `RowImage` are unchanged: the judge of doubt keeps its history beside the rings.

The choices below were reasoned. Only those with a figure were measured.

| Choice | Instead of | Why |
|---|---|---|
| 16 bits of each row's hash, in blocks of a dozen rows | A Bloom filter, as in the prototype | It names the row, so a key whose row has left causes no read. With a filter, a busy key that was once cold asks the disk in every pass |
| Sorted by the hash of the row's own keys | By position | Hashes are even, so no cuts at quantiles are needed, and a counting sort will do. For one key the two orders agree. With several, each piece of a split gets every tile |
| Timed rows are stored again, by due time | Rewriting tiles as their deadlines near | No background job has to finish in time for an alert to be on time. It costs twice the disk and the writes |
| Rows stay in the rings under a claim until their tile is read back | A sorted table in memory | A slow or full disk needs no other mechanism, and busy rows escape by being appended anew |
| Pages go by their uses for each row and second | By the time of their last use | With 10% of events on old keys, no page is ever idle |
| Sources and shapes by 64-bit hashes | A table in each tile | Folds and moves copy rows without decoding them. It costs 5 bytes a stamp |
| Rows that come back have rings of their own | The usual rings | Old times among new ones would have every page searched for deadlines in every pass |
| Plain reads, shared among threads once one is slow | io_uring | It is not allowed everywhere |
| Files travel as chunks of the snapshot | New messages | Transfers keep their pacing and retries |

## What went wrong

- A snapshot of part of an engine sends whole tiles. The first restore kept their rows outside that part, and would have taken the whole engine's sums. `TiersAreInvisibleTest.withRingsInTiles` showed doubled instances in 23 of 100 seeds. Such a snapshot now says that it is a part.
- Judged by uses alone, a page one second old went to disk. Pages under 3 s now stay unless memory is tight.
- With background jobs starved, a test reached 64 layers. Nothing holds new tiles back while folds lag, so keys then ask more tiles.

## Left

- It has not run on real processes. `pile-up`, `long-lived`, `timers`, the main job's CPU and a restart at 100M instances are not measured.
- No split or move checks the memory of each node that receives it. Copies now report the memory that they need. Disk room is not weighed either.
- The engine's rows, windows, look-ups and doubt still use cold pages and RocksDB. `Archive` maps directly onto `TileSet`. The hard part is a parent with more cold children in the engine than fit in memory.
- The copy by due time could wait until a deadline is near, which would halve the writes of rules that wait for days.
- A listing by age reads every tile of a wanted state. Bounds of each tile's times would spare most.
- The simulator's seeds have no fault aimed at tiles. `TilesTest` has them as cases.
- Rows that are due return for all of a family's rules. If one rule stalls for long, its rows stay in memory.
