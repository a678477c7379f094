# One directory for all tiles, so that a row is written once

Unless it says otherwise, each figure is one run on a crowded machine. "Two nodes" have one core each and take 200,000 events/s, which is the full load for each core.

## The problem

`long-lived` fell behind with most of its cores idle ([N6701](bugs/N6701-new-copies-with-tiles-slow-busy-nodes.md)). Two nodes with no page cache showed why. They wrote 180 MB/s and read 350, and whenever the shared disk was full their cores fell to half while alerts waited. At full size that is over 2 GB/s.

Each [tile](tiles.md) had its own index, so a key asked every tile that might have it. To keep those few, eight layers of tiles were folded into one, again and again. A row was so written three or four times, and twice each time if it had a deadline: 460 bytes for a row of 77.

**The limit** is to write each row once, at about 0.1 µs, and to look a key up at one or two cache misses.

## What is built

| Change | Why it works |
|---|---|
| One directory for each family has 34 bits of every row's hash, and its tile's number | A key costs the same among any number of tiles. So tiles are folded only if they are small, or a third of all rows have left. A row that leaves frees its entry at once |
| Rows with deadlines are listed by due time, and no longer stored twice | A tile that is never folded has the rows of a few seconds. Those that are due in 2 s come back together, so it is read a few times at most. If it took long to fill, its rows come seldom, and a read each is cheap |
| A piece of a cut is sent only its own rows, and makes its own tiles | Folds had sorted tiles into ranges of keys. Without them each piece would get every file |
| A tile is read back before it is synced, and checked off the shard's thread before it is sent | The first spares a read of the disk. The second halves what a donor's thread reads |
| A node has at most four threads that write tiles, and not one for two cores | A log's sync waits behind every tile that is being synced ([N6902](bugs/N6902-alerts-are-late-after-a-fast-fill.md)) |
| Idle rows go while there is room only if they are a quarter of a copy's rows | The main job kept 14 MB of totals in tiles, and its look-ups took 12% of the shards' threads |

**No verdict depends on any of it.** Whether a row is in a tile is still its bit there, and its sums are still compared as it leaves the rings. The directory has exactly one entry for each such bit, and a row that leaves without finding its entry stops the copy. A like print costs a read and nothing else. Rows always came back some time before their deadlines, and now come about 2 s sooner.

## What each change gained

[`TileCosts`](tile-directory/TileCosts.java) times one set with 20M rows that have deadlines, in tiles of 80,000, through the page cache. Equal runs differed by 30%.

| Version | Bytes written a row | Writer's ns a row | Engine's ns a row | ns a new key | Reads for a new key | Bytes of memory a row |
|---|---|---|---|---|---|---|
| Layers | 460 | 1,400 | 33 | 310 | 0.42% | 3.18 |
| The directory, and no second copy | 91 | 290 | 200 | 233 | 0.10% | 3.20 |
| Look-ups with no branch | | | | 233 | | |
| And with each link's misses in a loop of their own | | | | 156 | | |
| The same in tiles of 45,000, two runs | 92 | 300 | 266 | 200 | 0.11% | 3.36 |
| And few entries put between bits that are copied whole, two runs | | | 173, 206 | 168, 239 | | |

`long-lived` on two nodes with no page cache, from 200 s to 220 s:

| Version | MB/s written | MB/s read | Cores of both tile threads | Worst p99 of 5 s, from 110 s on | Twin behind |
|---|---|---|---|---|---|
| Layers | 172 | 257 | 0.65 | 5.2 s | 15 s |
| The directory | 64 | 42 | 0.15 | 1.6 s | Level |
| No second copy, and the faster reads of rows | 43 | 61 | 0.12 | 1.1 s | Level |

About 25 MB/s of each are the logs and checkpoints. `pile-up` on two nodes went from 6.5 CPU-s per million events to 4.9, with the other gains of that hour, and its p99 from 0.92 s to 0.85. Its tile threads went from 15% of a core to 3%, and its look-ups from 11% to 6%.

A forced cut of a range with 30M instances, on two nodes that then had no CPU to spare, made alerts up to 3.3 s late, and its pieces had loaded after 50 s. An earlier run of another such cut had 15 s, and no piece after 70.

At full size, side by side on one disk, `pile-up` then had a p99 of 1.08 s at 4.5 CPU-s per million, where it had 1.6 s at 6.9.

## Checks

| Check | Result |
|---|---|
| The simulator's 505 seeds, with the directory and the list by due time | Passed |
| `long-lived` with no page cache, a kill and a restart: twice on two nodes at 76M instances, and once on three at 107M | Every verdict right in each. On two, alerts were 10 and 11 s late, since a log needs both nodes. The restarted node of one core had both its copies running after 18, 58 and 37 s |
| The record check for 240 s, with kills, pauses, drains and flipped bits | Passed, with up to 470 tiles. Its deadlines are so short that it makes no tile by itself, even with 4 MB for rows. So `RingEvictor` was changed for that run, to take memory as tight |

## Options

| Option | Why it lost |
|---|---|
| Make writing cheaper, and keep the folds | The disk's bytes were the limit, and would have stayed |
| Fold 64 tiles at once | Two writes for each row, and up to 64 look-ups for each key |
| A table that changes in place, with lines of 24 entries | At a load of 88% it takes 3.35 bytes a row, and every growth moves all entries |
| Keep each row's block in the directory, and rows in order of their deadlines | 11 more bits a row |
| One run for each slice | A look-up costs half, but each new tile copies the whole directory. They break even at about 400 tiles |
| Three runs | It saves about as much in packing as it adds to look-ups |
| Leave the entries of rows that have gone, until a read finds them stale | That read cannot tell whether the entry was its row's or another's with the same print |
| The engine's `PackedHashes` | It has 32 bits and 16 labels, and is filled an entry at a time |

Only the first was measured, as the code that was there. The rest is arithmetic.

## Wrong guesses

- That a look-up in the directory was slow for its branches. Without them it took the same. Its loops were too long for the processor to overlap their misses.
- That deleting a large checkpoint held up the logs' syncs. Deleting 800 MB made a sync take 26 to 91 ms, in three tries.
- That the main job might be late at full state. Two nodes at 280,000 events/s and 29M instances had a p99 of 1.0 to 1.2 s, with one period of 2.1 s in which a log's sync took a second. Another cluster shared that disk, and the cause was not traced.

## What stands in the way

- **Two keys in three that ask the directory have their rows in the rings.** Asking only for the others needs each key to be in one tier, which a trailing rule and a restore both break. Look-ups are 12% of a node in `pile-up`.
- **A row still costs about 0.8 µs on its way out**: 0.3 to copy and end it on the shard's thread, 0.2 for the directory, and 0.3 to write it and read it back. Of the last, a sixth is the kernel's zeroing of new pages, and a quarter the lists by time.
- **A restarted node that takes its twins' states needs up to a minute**, on one core beside live checking.
- **A restart packs the directory again**, at about five packings an entry, and reads 5 bytes a row where it read 3. That was not timed alone.
- **The directory takes a bit more for each halving of the tiles**, so small nodes have 3.5 bytes a row where they had 3.2.
- **A copy that loads keeps its rows until memory is tight**, so the live copies beside it send theirs to tiles.
