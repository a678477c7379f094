# Keeping up with memory for a tenth

Every figure is one run. Unless it says otherwise the machine was crowded, and equal runs differed by up to 30% in CPU.

## The problem

`pile-up-tenth` gives each of four nodes 268 MiB for 52M instances. It lost 0.4 s a second, and [was stopped 180 s behind](tiles-measured.md#at-full-size).

**The limit.** A node has 5 µs of CPU for each event, and needs 1.5 when all fits. By the end, [the directory](tile-directory.md) takes 150 MiB, and the open holds would take 140. So about half of them must go to disk and come back within 20 s. That costs 3 to 4 µs a row, or 1 an event. It fits, if nothing else is wasted.

## Short runs that show it

| Run | Shows | Hides |
|---|---|---|
| Two nodes of one core with `1077m`, which is half of the rows' budget, at 200,000 events/s | Rows that go and come back, from 20 s on | The heap, since each copy has half the rate of a real one |
| The same with one range and `650m`, a heap of 232 MB, and the rows' budget forced to 134 MiB | The heap too, within 30 s | Twins that trail for good |

## What each change gained

The first run, at 150 s. The counts are for one copy and 10 s, in which it gets 500,000 holds.

| Version | Open holds sent to tiles | Cores of two | Twin behind | p99 of the last periods of 5 s |
|---|---|---|---|---|
| Before | 385,000 to 430,000 | 2.0, of which a twin that rests gets too little | Up to 45 s | 1.4 to 2.3 s |
| Reads into a kept buffer, and the sieve's arrays out of the rows' budget | 250,000 to 380,000 | 2.0 | 13 s | 1.5 to 2.1 s |
| And the new choice of pages | 50,000 to 210,000 | 1.6 | Level | 0.9 s |

| Cause | Change | Its own gain |
|---|---|---|
| The sieve's arrays counted against the rows' budget, though they are on the heap and within its shares | They no longer count | 34 of 134 MiB |
| Each read made an array, a path and a search for its block, and read one block | One buffer, a guess at the block, one channel for a run of reads, and one read for blocks within 2 KiB | Reads had been 39% of the two nodes' 400 MB/s of garbage, and are now under 3%. In `TileReaderTest` 4,000 rows take under 200 reads. No gain in CPU showed |
| A page under 3 s old counted as busy. Settled holds so kept a third of the rings, and open ones left in their place | A young page counts as busy as its shape is, rows that came back included. Uses are counted for each row that is left | With the next, the last row above |
| Each copy sent its own cheapest page as soon as memory was full, however dear | The heat that may go rises with how far the node is over its budget | It also uses 12 to 20 MiB of the slack above the budget |
| Means of uses halved at every survey, and a tight copy surveys in every pass | They fade with time | Read from the code |
| A row in use was read with 31 others | Such rows have tiles of their own, with blocks of 8 | Reading fell from 20% of a node to 17%, which is within the noise. `TileReaderTest` counts the bytes |
| A batch of 4.7 MB took two regions of the heap | Batches are just under 2, 4 or 8 MiB | Half their heap, by arithmetic |

### The heap

With all but the last two changes, and before the directory, the full size ended with every verdict right, but 45 s late on six cores of eight. One node had 94 full collections, and up to 342 MB live in a heap of 392.

A pass was sized by its events, and charged for its matches, of which each event has 2.4. So on a small node every full pass borrowed memory, dropped its arrays, and grew them again ([N8150](bugs/N8150-every-pass-on-a-small-node-dropped-its-arrays.md)).

| The second short run, with a pause of 8 s | Behind at 80 s | Collector's cores, of two | Pauses on a node |
|---|---|---|---|
| Before | 16 s | 0.7 to 0.9 | 1,170 |
| Passes sized by their matches | Level | 0.1 to 0.3 | 298 |

### With no page cache

`many-old` on two nodes of one core, from 70 s to 90 s. A node reads 13,000 rows a second.

| Reads | Cores of two | GB read by a node in 100 s |
|---|---|---|
| Shared among 16 threads | 1.73 | 3.1 |
| And no read-ahead | 1.81 | 2.5 |
| `POSIX_FADV_WILLNEED` for all of a batch, and then plain reads | 1.39 | 2.6 |

A read had cost about 35 µs, half of it for putting a thread to sleep and waking it. Now the kernel fetches side by side, and the threads are gone. Other systems than Linux read one block after another. `io_uring` could also save the call to the device for each block, but is not allowed everywhere.

## At full size

| Build | Machine | Result |
|---|---|---|
| The directory, but passes not yet sized by matches | Quiet, beside `pile-up` | Every verdict right. p99 1.47 s, at 8.2 CPU-s per million. `pile-up` had 1.08 s, at 4.5 |
| All changes | Crowded | Every verdict right. From 205 s the periods' p99 was 0.9 to 1.4 s. Before that it reached 4.6 s, and 9 s in the cold start. Twins trailed by 20 to 45 s until 210 s ([N8151](bugs/N8151-twins-on-small-nodes-trail-for-good.md)) |

**No verdict depends on any of this.** The changes choose which rows leave and how their blocks are fetched. A row still leaves and returns by its bit, under the same checksum and the same comparison of sums. A kept buffer is overwritten by the next read, and every caller has copied what it needs by then. One that asks for more rows while it sees some gets another buffer.

## Rules that keep instances for long

Two nodes of one core with `1800m`, at 200,000 events/s with no page cache. Rows have three fifths of the memory that the named workloads give them for each core. Every verdict was right.

| Run | Result |
|---|---|
| `long-lived` for 230 s, with a node killed at 150 s | It was checking after 14 s, and level after 99. p99 from the kill on was 5.7 s |
| `many-old` for 240 s, twice | From 20 s to 185 s most periods had a p99 of 0.8 to 1.4 s, and the worst 2.6 and 4.9 s. Then deadlines came, and it was 1.7 to 3.7 s ([N8152](bugs/N8152-pages-with-mixed-deadlines-are-read-in-every-pass.md)). Rows that came back for a deadline took a tenth of a node |

## What lost

| Tried | Result |
|---|---|
| Marking at a fixed 70% of the heap, with no refinement threads | The collector fell from 5% of a core to 3.4%, with less room for a burst. Its real cause was elsewhere |
| [Counting the rings' own heap only against the heap](a-tenth/rings-heap-uncounted.patch) | 5% more room for rows, and no gain that showed. It broke a bound of `RingStoreTest`, and was dropped |

| Not built | Why |
|---|---|
| A larger share of a small node for rows | It would end the traffic to disk, but only by making the tenth a larger part. A node is resident at 950 MB of 1,300, and the rest is the reserve for overruns |
| Asking the directory only for keys that the rings lack | It is sound where a ring's row shares a rule with every kind of row in the tiles, since an instance is in one place. But new holds and returning rows are two thirds of the look-ups left once busy keys are asked only once, and asking the rings costs about what the other third does |
| Pouring pages at three quarters full | It copies each row three times, to save an eighth of the open holds' room |
| Letting an instance expire in its tile | In `long-lived` with a quarter, the rows nearest their deadline stay. Under 15,000 came back in each 10 s until 250 s, when the run ended. A longer run would write about half of them twice. It needs sums by deadline in each tile, and a test of expiry in every reader |

## Wrong guesses

- That look-ups and reads were the limit, as the earlier profile had it. They were the price of bad choices of rows, and then the limit was the heap.
- That a quarter of the load on a quarter of the cores shows all. It has the same load for each core, but half for each copy, and so passes of half the size.
- That read-ahead made most of the bytes read. Folds and reading back did.

## What stands in the way

Shares of a node in the second short run, from 205 s to 225 s, at 0.87 of a core:

| Work | Share |
|---|---|
| Reading and installing 67,000 rows a second, half of it in the kernel | 17% |
| Adding new tiles to the directory | 12% |
| Looking keys up | 10% |
| Writing tiles | 8% |
| The collector | 8% |
| Copying rows out, and ending them | 6% |

- The directory grows by 3 bytes a row for ever. By arithmetic it would fill the budget after 420 s of this load, and soon after the cluster would refuse events.
- While twins trail, a heap of 392 MB has 220 live, and the collector takes 0.15 to 0.2 of a core on each node.
