# What an event still costs

## The problem

With [the sieve](sieve.md), [columns](columns.md) and [cheaper lanes](node-cost.md), the standard workload cost 3.4 to 3.7 CPU-s per million at 1M events/s. The aims were about 2.8, and then 1.5.
The changes below are worth about a tenth at that rate, by adding up their own figures, and less at 2M. **1.5 is out of reach of this design,** as far as I can see. [Tallyfin whole](tallyfin-whole.md) has the timings on an idle machine.

## Method

Five cores of a busy virtual machine, with no hardware counters. Two real nodes took 500,000 events/s from 10,000 sources under async-profiler, or four took 200,000 from 8,000, to show the costs that are by the second.
Equal runs differed by up to 20%, which hid every gain. So the nodes of one cluster ran different builds, or several builds ran `microbench/run sieve` at once, and stages that had not changed served as the scale.
Each figure is one run unless two are given. Take 5% of a stage as unproved.

## Where it went

Ns an event in both nodes, before these changes. The floors are those of the entries above.

| | 55 s into the load | State full, at 230 s | Floor |
|---|---|---|---|
| Shards | 1,477 | 1,321 | 220 |
| Their checkpoints, which come in bursts | 105 | 1 | |
| Sources: writes, reads, epoll, sessions | 500 | 439 | 400 |
| Checking and routing | 310 | 310 | 160 |
| Links | 216 | 212 | 60 |
| Disk | 214 | 149 | 50 |
| Ticks and messages | 184 | 155 | 30 |
| Verdicts, HTTP, control, collector | 179 | 158 | |
| Compiler | 295 | 23 | |
| **All** | **3,479** | **2,768** | |

**A short run overstates the cost by a fifth.** Code that runs once a tick reaches the optimising compiler only after 30 to 200 s, and is slow until then.

**Much is by the second.** Four nodes at 100,000 events/s took 1.2 cores, of which about 0.8 does not depend on the rate. A message between nodes costs 170 µs and a sync 350, mostly in waking threads whose caches are cold.

## What each change gained

| Change | Why | By itself |
|---|---|---|
| A lane with over 256 sources ends no entry early | A lane counted as quiet in any tick with few replies. But sources that connected together ask together, so most ticks had few, and each flush got an entry. No profile showed it; counting messages by type did | Entries a second on eight lanes fell from 177 to 95. At the prices above, 0.1 core. A flush on such a lane now always waits for the tick |
| Twins check on alternate ticks (`AlternateTicks`) | A pass also decodes its surroundings, 25 to 50 ms for 100 that are due. Each twin now takes 200 ms at a time, and one of them still alerts in every tick | A copy took 588 and 616 ns in the microbenchmark, against 663 and 688; a third of that is noise, by the router's time. In real nodes it could not be told from the noise. A copy that is busy a third of its time checks in every tick, since its passes would be too long. While a twin is stalled and still counts as up, alerts are up to a tick later |
| With bounds of 40 ms or more for 5 s, on every fourth tick | There the surroundings are twice the tick | `untagged` at 400,000 events/s: 4.27 CPU-s per million against 5.64, with `standard` at 3.96. The median alert came after 924 ms against 827, and p99 after 1.37 s against 1.20. Every verdict was right. The dearer run also had a stall of 6 s |
| A sieve's window may hold 131,072 events, not 65,536 | The hot range's tick was cut in two at 2M events/s, and so was every backlog | 581 ns against 620 and 639. The longest pass doubles, to about 45 ms of CPU |
| An index grows by 1.41 times, not 1.25 | An entry is moved 3.4 times, not 5 | While state grows, adding took 76 and 72 ns against 159 and 161. Rebuilds come in bursts, and on paper the gain is 45. It costs up to 1.7 bytes an instance |
| A paced loop wakes for its timers, and otherwise every 15 ms, not 10 | It slept through the lanes' and feeds' ticks, by up to 10 ms each | Not timed alone. With the first two changes, p99 on four nodes was 0.78 s, against 0.84 to 0.89 without it. **But under heavier load the median alert rose from about 710 ms to 795,** probably because each of a commit's three tasks could now wait 15 ms, so that it missed the feed's tick. Since f9377064 a task wakes the loop too, whose cost in CPU was not timed here |
| The sieve asks only the map of races that has entries | It asked four for each key and rule | That stage took 38 ns against 67 with racing stories, and 211 and 234 against 277 and 314 without tags |

## What lost

| Option | Result |
|---|---|
| Reading the state of 64 ready connections into the cache before serving them | Frames 18 ns cheaper, and the reading 12, in two runs with the nodes swapped. I had counted ten misses for a frame and expected 70 |
| Finding rows without branches, and a second bucket only for keys that are not at home | 97 and 98 ns against 90 and 94 |
| Reading an index's block ahead before emptying it | No change |
| A Bloom filter of four times the size in front of doubt | No change, and it broke a test of memory |
| Links that read 32 to 256 KiB at a time | 206 and 216 ns against 208 and 208 |
| No reading ahead of a pass's columns; a grouping table twice as large; parting 1,024 events at a time | Each the same or worse |
| Optimising a method only after ten times the calls | The compiler's 369 ns fell to 131, and all else rose by about as much |
| Inlining only four levels deep; or only methods of 50 bytecodes | Shards 38% and 22% slower, since reads of memory are no longer inlined |
| Not inlining what has been compiled to over 300 bytes | A quarter less compiling, and shards about 5% slower for good |
| No unrolling and no safepoints in loops; default inlining | No change |
| One thread for all of a node's logs | About 25 ms a second less on each node, and half the switches. Not kept: at 2M events/s that thread would be full after a failover |
| Syncing the verdict log at most every 40 ms | 30 syncs a second, not 42 to 68, which is about 1%. It is in commit cde15931, and was taken out again: alerts wait for it, and it changed the course of the simulator's kept seeds, one of which then met [N1323](bugs/N1323-guess-without-a-loss-of-power.md) |

Weighed and not built: an acknowledgement every 5 s (60 ns, but 3 ms wider bounds, and twice as much to send again after a failover); frames timed to the lane's tick (50 ns, less what the slowest source is late by);
one lane a node (100 ns, but all its sources would fail over to one node); and twins that exchange changed rows (a tenth, at great risk).

**My wrong guess** was that the shards and sessions wait for memory. Every attempt to overlap more misses gained nothing. The compiled loops are tight, and a key goes through some 55 of them at 2 to 3 ns each, so only doing less helps.

## Other workloads

At 300,000 events/s on two nodes, before these changes, shards took 1,630 ns an event in `fanout` before its first close, 3,160 in `untagged` and 6,300 in `many-rules`, whose p99 was 2.1 s. None fell behind. Nothing here helps `many-rules`.

Three nodes of 2 GiB cost over twice as much at that rate, since their memory is full within a minute. A fifth of the shards' time then goes into moving rows from the rings to the engine and to disk, and more into asking the frozen index and splitting ranges.
