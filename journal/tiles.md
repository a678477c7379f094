# Tiles: one file format for cold state, checkpoints and moves

## The problem

Rings could not go to disk. When memory was full their rows became the engine's, at three times the size, and a hit read a whole page in two blocking reads. Each checkpoint rewrote all state: 951 MB at 40M instances, with a restart of 35 s. A prototype of sorted, immutable files took a fifth of tuned RocksDB's CPU.

## What is built

Package `tiles` knows rows as a hash, a kind, a due time, parents' hashes and any bytes. `rings.ColdRings` is its first user. A ring's row and `RowImage` are unchanged: the judge of doubt keeps its history beside the rings.

The choices below were reasoned. [The runs on real nodes](tiles-measured.md) came later, and [one directory](tile-directory.md) has since replaced the tiles' own prints, the layers and the second copy of timed rows.

| Choice | Instead of | Why |
|---|---|---|
| 16 bits of each row's hash, in blocks of two dozen rows, one cache line each | A Bloom filter, as in the prototype | It names the row, so a key whose row has left causes no read. With a filter, a busy key that was once cold asks the disk in every pass |
| Sorted by the hash of the row's own keys | By position | Hashes are even, so no cuts at quantiles are needed, and a counting sort will do. For one key the two orders agree. With several, each piece of a split gets every tile |
| Timed rows are stored again, by due time | Rewriting tiles as their deadlines near | No background job has to finish in time for an alert to be on time. It costs twice the disk and the writes |
| Rows stay in the rings under a claim until their tile is read back | A sorted table in memory | A slow or full disk needs no other mechanism, and busy rows escape by being appended anew |
| Pages go by their uses for each row and second | By the time of their last use | With 10% of events on old keys, no page is ever idle |
| Sources and shapes by 64-bit hashes | A table in each tile | Folds and moves copy rows without decoding them. It costs 5 bytes a stamp |
| Rows that come back have rings of their own | The usual rings | Old times among new ones would have every page searched for deadlines in every pass |
| Plain reads, shared among threads once one is slow. [Now the kernel fetches them](a-tenth.md#with-no-page-cache) | io_uring | It is not allowed everywhere |
| Files travel as chunks of the snapshot | New messages | Transfers keep their pacing and retries |

## What went wrong

- A snapshot of part of an engine sends whole tiles. The first restore kept their rows outside that part, and would have taken the whole engine's sums. `TiersAreInvisibleTest.withRingsInTiles` showed doubled instances in 23 of 100 seeds. Such a snapshot now says that it is a part.
- Judged by uses alone, a page one second old went to disk. Pages under 3 s now stay unless memory is tight.
- With background jobs starved, a test reached 64 layers. New tiles now wait at 48.
- Due rows returned for all of a family's rules, so [one that trailed filled the memory](bugs/N7800-a-trailing-rule-fills-the-memory.md).
- The twin was the only cure for damage, so [a bit in each lost the range](bugs/N7801-a-flipped-bit-in-each-twin.md). Tiles now have parity.

## The engine's own rows

RocksDB kept the engine's idle pages, with windows, look-ups and doubt among them. Three ways to be rid of it were weighed, and only the last was built.

| Way | Catch |
|---|---|
| The engine's rows as rows of tiles | A parent moves its children in fixed time through a group in memory, and rules have several levels. Both would have to reach into tiles, in the engine's most delicate code |
| Each page as one row of a tile | A page is freed as soon as it is read, so most of each tile would be gone before its first fold. Every page would be written at least twice, synced and read back |
| Slots of 4 KiB in plain files, through the tiles' disk interface | The frozen index and cold pages stay, and each checkpoint still writes those rows |

`PageFiles` has 150 lines, keeps its checksums in memory, and deletes a file once it is empty. The simulator now drives it, and its first seeds found that a copy's report of its load did not recover from a damaged page. It was not timed against RocksDB. A tester, which is a model, found rules with windows and look-ups no slower than in 0.3.0 on small nodes.

## Memory for moves

A split, merge or move starts only if two nodes that may be twins could each hold all of it. That is stricter than needed, but then any order of choosing the pieces' nodes finds room. Repairs and drains prefer a node with room, and go ahead without. With no exception, `BalancerTest` left a range of twice a node's memory on two nodes while two stood empty. So a range that fits on no node is cut if some node is mostly free.

## Left

- Some targets are missed. See [the runs](tiles-measured.md).
- The engine's rows, windows, look-ups and doubt are not in tiles, so the frozen index and cold pages remain. Without the frozen index, each such row on disk would keep a whole entry of the hash index in memory.
- A receiver's disk is not weighed. A transfer that finds no room fails, and is tried again.
- A piece of a split writes its tiles on its shard's thread.
