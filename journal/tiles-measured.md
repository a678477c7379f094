# Tiles on real nodes: what the first runs showed

[The design](tiles.md) had never run on a node. These are its first runs, and what each led to. Every figure is one run.

## The first runs

Four nodes of two cores at 800,000 events/s, two workloads side by side on one disk, at `5ad7d86e`.

| Workload | Result |
|---|---|
| `pile-up` | Every verdict right at 103M instances, but p99 was 15 s, at 8.1 CPU-s per million. Each of eight splits made alerts 5 to 15 s late |
| `pile-up-tenth` | Stopped at 40 s behind. Half of the copies rested, and the others' threads were half idle |
| `long-lived` | Stopped at 40 s behind, after 28 splits, with threads a quarter busy. A node with 92M instances ran again 10.1 s after a kill |
| `long-lived-many-old` | Stopped at 40 s behind |

## Causes

Profiles were taken on two or three nodes of one core, at the same load for each core, on a busy machine.

| Cause | Change | What it gained by itself |
|---|---|---|
| The balancer counted instances, of which a row may have five, and cut for rows that were about to fill memory anyway | It counts rows in memory, and cuts by rows only if the pieces will still fit in 70 s | Not timed alone |
| A batch was filled with any pages of the cheapest page's family. One idle page of closed accounts so took 65,000 running totals with it every 10 s, each of which came back by a read | A tile is made from the cheapest pages only | `RingStoreTest` fails without it. Not timed alone |
| A row that is due counted as dear as one that an event wants, so seldom used totals left before holds that only waited | Foreseen heat counts an eighth | Not timed alone |
| A resting twin never finished its batches, and kept their share of the heap and its own rows | It sends rows to disk while it rests | Read from the code. Not timed alone |
| A look-up took two cache misses for each layer, one after the other: 44% of a shard's thread | One cache line for each block | 53 to 64 ns for each key and layer before, and 28 to 44 after, in process with 20M rows |
| Reading a tile back compared each row with the batch, at a cache miss each | Sums of hashes are compared | Not timed alone |
| Each batch was a new array of 6 to 8 MB, which starts a marking cycle | Four arrays are used again | The tile threads allocate a sixth as much. The collector's share did not fall |

## A billion instances

The question: can one cluster hold a billion live instances with every verdict right, at under 4 bytes of memory for each cold one? Their tiles take 125 GB in two copies, and no one machine at hand had over 80 GB free. A machine of the pool has 32 GB in all, so it took ten.

Ten servers of four cores with `--memory 6g`, and two machines for the load, at `8e7b4866`: `pile-up` at 1.8M events/s for 1,160 s, with TLS. Hosts withheld 0.06 to 1.1 cores from each server on average. Two nodes were killed and started again, with their page caches dropped. It took about 20 core-hours.

| Figure | Result |
|---|---|
| Live instances | 1,066,259,353 at the most, from 2,088M events, none refused |
| Verdicts | 109,556 alerts, none false or missing. One more was a suspect for a race, so `bench` failed the run. Clock errors reached 36 ms. It was not traced |
| Alerts | p50 0.83 s, p99 4.0 s, and at most 13 s, after a kill |
| CPU | 8.9 s per million events |
| Memory for rows | 9.5 bytes an instance, hot ones included. From 442M to 1,786M copies of instances it grew by 4.2 bytes for each, while the shards' copies went from 51 to 60, each of which keeps 4M idle rows. Resident memory grew by 8.6 bytes for each, which was not analysed. So under 4 bytes is shown only by `TileSetTest`, at under 3.2 |
| Checkpoints | 125 to 166 MB for a full-sized copy, whether it had under 15M instances or 40M. They follow the rows in memory, changed or not |
| Restart of a node with one copy of 40M instances | Running after 6.8 s, of which 4 were before its first answer |
| Restart of a node with 145M | 170 s until all its copies ran, since some fetched from their twins. It was in the middle of a move |
| Balancer | 71 moves and 22 splits of shards, most of them for small differences in CPU |

It led to three changes, none of which has been timed. A move's price rises with its tiles. A byte of a tile counts as much as one of input, and not a quarter, when a copy chooses between its checkpoint and its twin: about 1.4 GB took 40 s. And [N6400](bugs/N6400-a-copy-fetches-its-state-again-and-again.md). Lists [did not end](bugs/N6402-a-list-reads-every-tile.md).

## The second runs

As the first, at `5ec6fd91`, on a host that withheld 174 CPU-s.

| Workload | Result |
|---|---|
| `pile-up` | Every verdict right, at 7.3 CPU-s per million, but p99 was 25 s. It was 0.9 to 1.8 s from 80 s until the second split. The second and third were for 0.29 and 0.39 of a core, and it never made up for them |
| `pile-up-tenth` | No split, and every copy ran, but it lost 0.4 s a second and was stopped at 323 s, 130 s behind. Whether it would have ended is not known |
| `timers` | Void. The new nodes were still rehearsing when the script tried to drain them |

Two nodes of one core, at the same load for each core and with no split, held a p99 of 0.74 s at 6.9 CPU-s per million. So a range that has tiles is now cut only at half of a core.

## Large states that stay prompt

All local runs below are two nodes of one core at 200,000 events/s, which is the full load for each core, on a crowded machine. Each is one run.

With the cut at half of a core, `pile-up` and `timers` met their targets at `3790f75a`. `long-lived` was stopped 47 s behind. Its log and a local run showed why.

| Cause | Options | Chosen, and what it gained by itself |
|---|---|---|
| At 76 s every range was cut for its rows in memory, though nearly all of them only waited. Locally alerts were then 22 s late | Send idle rows to tiles sooner, so that the range counts as dear to cut. That was the first guess, and changed nothing: each row has a deadline within 3 minutes, and so stays while there is room | Rows that could as well be in tiles do not count. No cut, and p99 stayed under 2.2 s until 187 s |
| The pieces of a cut went before live checking, to end an overload. They made a healthy donor late, which then rested for them | Have the pieces rest until the donor is late. But one late moment then starts the same spiral | With over 64 MiB of tiles, pieces give way as a move does. A forced cut kept alerts at 2 to 3.5 s for 25 s. Then the nodes had no CPU to spare, alerts reached 15 s, and the pieces had not loaded after 70 s |
| A range was cut at 64M instances, which says little about the cost of a move | Never cut for size | It is cut at 4 GiB of tiles. That puts the cut after the end of `long-lived`, which therefore shows nothing about it |
| Each copy kept 4M idle rows in memory, and so in every checkpoint | Keep none. Then small states would pay for a look-up in tiles on every key | It keeps 500,000. In `RingStoreTest` a checkpoint now stays level while idle rows triple |
| A restart read 7 s of a checkpoint before it found that the kill had cut it short | | It looks at the end mark first. It also asks for each chunk while it takes the one before. Not timed alone |
| Both twins of every range began a fold of 64 tiles at once, which took a third of each core for 35 s. Twins fell 16 s behind | Lower the threads' priority: it needs a call to the C library, and folds would starve in a catch-up. A fixed share of a core: it would cap the rate of new rows | A large fold takes two steps for each new tile. In `TileSetTest` the most that is written for one new tile fell from 566 tiles' worth to under 48 |
| Rows were copied in random order, a hit compared 23 prints one by one, and a source was found through a boxed map | | Loads are overlapped, four prints are compared at once, and the table of sources is asked. The copy by due time fell from 5.3% of the nodes' CPU to 2.7% |

### At full size

Each is one run on 32 cores, whose host withheld little. Two clusters shared the machine's one disk in the run of `pile-up`, and three at `c961117a`. Nodes have cores of their own.

| Workload | Commit | Result |
|---|---|---|
| `pile-up`: four nodes of two cores and 2 GiB, 800,000/s | `3790f75a` | Every verdict right at 104M instances. p99 1.6 s, at 6.9 CPU-s per million. Of the periods of 5 s, one in the warm-up had 2.4 s, and the first four up to 6.5 s |
| `timers`: 4, 8, then 4 nodes, 1M/s | `3790f75a` | Every verdict right. p99 of all alerts 1.5 s, and the latest 2.1 s. The deadlines' own p99 was not printed |
| `pile-up-tenth` | `c961117a` | Stopped at 403 s, 180 s behind and unjudged, having checked about 220 of the load's 230 s. No cut. At a quarter of the size it ended with every verdict right, at a p99 of 50 s |
| `long-lived` | `c961117a` | No cut. p99 was 0.8 to 2.1 s from 15 s to 145 s. Then it fell behind with 3 of 8 cores in use, and was stopped at 244 s ([N6701](bugs/N6701-new-copies-with-tiles-slow-busy-nodes.md)) |
| Its restart, with 95M instances on two cores, and about 850 MB of checkpoints | `c961117a` | Checking after 12.6 s |
| `bench/cold-memory --profile pile-up,no-total`: two nodes of three cores and 3 GiB, 520,000/s | `c961117a` | Every verdict right. From 32M to 100M instances on a node, each took 5.6 bytes, none of it in the heap. From 64M on it was 4.2. The node itself counts 3.4 |
| Its restart, with 101.5M instances | `c961117a` | Checking after 5.9 s, and caught up after 27 s |

The 2.2 bytes that the node does not count were not traced. In a short local run, the JVM's own memory of the kind that holds buffers for I/O grew as much as the indexes did, and asking the C library to trim gave back only 8 MB.

### Where the time goes

Shares of the nodes' CPU, from local profiles before the folds were spread. The cores were 85 to 100% busy, so nothing much waited: with no page cache, a shard's thread spent 16% of its time in reads during a catch-up.

| Work | `long-lived`, before memory is full | At 130 s | At 195 s, in a large fold | `pile-up-tenth` at 200 s |
|---|---|---|---|---|
| Cores in use, of 1 | 0.3 | 0.6 | 0.85 | 0.8 |
| Looking keys up in tiles' indexes | 0 | 10% | 10% | 13% |
| Reading and installing rows | 0 | 4% | 3% | 18% |
| Copying rows out, on the shard's thread | 0 | 8% | 6% | 5% |
| Writing new tiles | 0 | 10% | 6% | 6% |
| Folds | 0 | 11% | 28% | 12% |
| The collector | | 7% | 8% | 14% |

A row of about 70 bytes costs about 0.8 µs each time that it is written, against an estimated 0.1 for copying it twice and one write to the page cache. A quarter of that is reading it back. A look-up costs one cache miss for each layer, and there are about eight.

### What stands in the way

- **A row comes back for every deadline, even one that only forgets one rule's instance.** In `long-lived` about half of the rows are so written twice. Letting an instance expire in its tile needs an entry by due time for each of a row's timers, and every reader of tiles assumes that all their instances are live.
- **Rows with a deadline in the next ten minutes stay while there is room.** So `long-lived` fills its memory, and its checkpoints and restarts are those of the memory's size.
- **A cut sends every tile to each piece**, which reads all its rows on the shard's thread.
- **On small heaps the collector marks all the time.** With 150 MB live in 300, a cycle began every 2 s.

## Wrong guesses

- That the sieve's batched writes did not count as uses of a page. They did.
- That the indexes' misses were the TLB's. With glibc told to use huge pages, a look-up took the same.
- That every resting copy or split was the fault of slow reads. Most reads were of totals that should not have left.

## Not built

- **Looking in tiles only for keys that the rings lack** would spare about two look-ups in three. It needs each key to be in one tier, which a restore after an edit breaks.
- **No copy by due time for far deadlines** would halve the disk of rules that wait for days. But after a long outage every tile would have to be rewritten before any alert could follow.
- **Syncing a tile only when a checkpoint names it** would spare the disk most small tiles. It would move those writes into bursts beside the logs' syncs.
