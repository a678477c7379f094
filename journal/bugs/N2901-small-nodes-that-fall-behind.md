# N2901: small nodes that fell behind ran out of heap, and `pile-up` does not finish

State: fixed

**Found by** a tester, which is a model, with `finds/pressure/falling_behind_fills_the_heap.py`.

**How it showed.** Three nodes of 512m got `bench --profile pile-up` at 250,000 events/s. Backpressure started, and they still died, 16 times in 130 s. `bench/targets pile-up` stopped alerting in six runs of six.

| Cause | Fix |
|---|---|
| Every copy's sieve kept the arrays of its largest pass, though copies take large windows in turn | They are dropped after a large window, like the others |
| A copy that is out of memory takes no input, and only input made its rings go to disk | `Engine.makeRoom` moves them in each pause |
| The heap's shares and one large window left nothing for what does not grow with the memory | A node with `--memory` gets 64 MiB more heap. That comes out of the 512 MiB that rows already leave free |

**The wrong guess** was that the first cause was all of it. With it mended, nodes died 6, 0 and 4 times in three runs, the second of which was cut at 125 s and starved of CPU. Two dumps had about 120 MiB live in 128:

| About | What |
|---|---|
| 45 MiB | The one large window. Its limit is 32, but events that the sieve hands on cost more than their weight |
| 25 MiB | Batches, within their shares |
| 13 MiB | Libraries and threads |
| 12 MiB | The routers' buffers |
| 3 to 11 MiB | Entries being written, and emitters' half-read frames |

With a heap of 192 MiB no node died in one run of 330 s, on four busy cores.

**Not used.** Smaller shares would lower the limit for crowds, and so give gaps where there were none.

**Test.** `HeapOfPassesTest` covers the first two causes, and `SmallNodesTest`, which has the script's load, the third.

**Cost.** A small node can take 64 MiB more. In that run the three took 1,688 MiB together, which is over their `--memory`.

**A node without `--memory`** did not get the 64 MiB, since the launcher does not know its container's size. It now counts 256 MiB less as its own, which leaves the same room in the same heap (`DefaultMemoryTest`). A container of under 512 MiB gets only a part of it.

## Why `pile-up` fell behind

A smaller case showed it: three nodes of 512m and the load on four shared cores, at 80,000 events/s for 230 s. Checking was 3 s behind when the balancer split a shard for having 2 million rows.
For the next 80 s it checked some 4,000 events/s with busy threads, and it was back at over 40,000 once the old copies had gone.

**Cause.** The limit of rows for a shard is meant to leave a node room for splits. It was also applied when the rows were already beyond memory. A split holds the rows in use twice, so those went to disk too, and most steps needed a read.
The budget of moves knew this, but asked for memory only while the cluster was behind. So each time that it caught up, the next split could start. By their sizes, the full workload's shards would need dozens.

**Fix.** A shard is split for its rows only if there is memory for that, or once it has 64 million rows or 4 GiB. Splits for CPU and for new nodes are as before.

| One run each | Splits | Dropped by emitters | Median alert | False, missing or unjudged | Deaths |
|---|---|---|---|---|---|
| Before | 1 for rows | 5.1M | 22 s | 0 | 0 |
| After | 0 | 1.1M | 0.7 s | 0 | 0 |

Other work loaded the machine unevenly, so the rows are only roughly comparable. The second run kept up until 8 million instances. Then the rows in use no longer fitted, and it went at 5,000 to 30,000 events/s, with a profile of reads and writes of idle rows. It ended by itself, with alerts up to 213 s late. That is the [stated limit](../../docs/contributing/engine.md#when-instances-do-not-fit-in-memory).

**A run that shows nothing.** The script's own load, run to its end on those cores, killed no node and was judged to its end. But the generator fell 61 s behind its plan, which is twice the rules' deadline. `bench` counted 640,467 timeouts as false, and said that the load may have caused them. They were not checked one by one.

**Tests.** `BalancerTest.rowsThatPileUpBeyondMemoryAreNoReasonToSplit`. Its neighbour demanded those very splits, one at a time. It keeps its checks, with shards of 5 GB.
The script passed once: no node stopped in its 180 s, though `bench` had not finished. Its control passed, with every alert.

**Cost.** Shards whose rows are on disk grow larger, so a rebuild or a move copies more at once.

Before tiles, `bench/targets pile-up --seed 4301` ran three times with memory for a tenth, at a7cce519. None had ended after 840 s, and at the end of the load alerts were about 160 s late.

With [tiles](../tiles-measured.md), `pile-up` ends with every verdict right. The script passes, and its `bench` now ends too. `SmallNodesTest` passed three times of three on crowded cores, and has lost its mark.

**Left.** With memory for a tenth, alerts are minutes late, and no run at full size has been let end. That is now part of [N6701](N6701-new-copies-with-tiles-slow-busy-nodes.md).
