# How far tuning can take the main job

## The problem

The standard workload costs about 3.0 CPU-s per million events, and the aim was at most 0.67 of that. **It is missed, by far.** The shards gained about a tenth, and no gain shows in the whole.
Even [with no twin at all](#without-a-twin) it would be about 0.7.

## Where it goes

`bench/profile --rate 2000000 --sources 40000`, on four nodes of four cores, for 30 s after 40. It is one run, on a slow host, with the new grouping and with [acknowledgements every 5 s](event-path/acks-every-5-s.patch).

| Stage | ns an event | Its largest parts |
|---|---|---|
| Shards, both twins | 1,606 | Keys with one event 628, of which finding rows is 218 and the index 83. Decoding 373, of which hashing is 122. Sums 185. Grouping 106. Checkpoints 101 |
| Lanes' threads | 1,318 | Routing 324. Reads and epoll 255. Writes to sources about 250. Checking events 113. Each tick's scan of the sources 39 |
| Links | 277 | The kernel 150. Three copies and a checksum 75 |
| Compiler | 182 | |
| Disk | 116 | |
| Control and HTTP | 73 | |
| **All** | **3,578** | |

No method has over 3% by itself. Most loops of the sieve take 1 to 3 ns for each element, so a better loop gains about a thousandth of the whole.

Two other profiles were of clusters that had fallen 12 s behind on a busier host. They cost 5.4 and 5.8, in much the same shares.

## What each change gained

Builds ran `microbench/run sieve standard 2000000` side by side under the profiler, on crowded cores. Each figure is one run, in ns an event for one copy, of about 400. Stages that did not change moved by 10%.

| Change | Before | After |
|---|---|---|
| Keys of 16 to 23 bytes are hashed inline (`KeyHash`), with the library's result: in a shard | 22 | 11 |
| The same, in the router | 16 | 10 |
| A filter of two bits a slot comes before grouping, and only keys that may repeat are numbered: grouping | 23 | 19, in a run whose other stages were a tenth slower |
| The same: finding each event's tally | 5 | 2 |
| Grouping goes run by run, a run's unused columns are not fetched, and ranges that split no key skip a test: those stages together | 98 | 90 |

These were not timed alone: a reading looks at the clocks once and not two or three times, a varint's length is found once, a batch is searched for unnamed sources once for both twins,
and a `BindingMap`'s filter covers bindings' parts too. That filter was first four times as large, which broke a test of memory, as [it had before](event-cost.md#what-lost).

## The whole

`CORES=3 bench/summary --rate 2000000 --sources 40000 --warmup 40 --seconds 30` ran on 18d8358e and a97a1c0b in turn. The second also has the other changes since that release.
*Others* are the links, compiler and disk, which did not change, and so show the host's speed.

| Commit | CPU-s per million | Alerts' p50, p99 in ms | Cores: shards | Lanes | Others | Shards over others | Lanes over others |
|---|---|---|---|---|---|---|---|
| 18d8358e | Stopped, 57 s behind. The host kept its CPUs waiting for 868 s | | | | | | |
| a97a1c0b | Stopped, 28 s behind. The same for 624 s | | | | | | |
| 18d8358e | 3.35 | 740, 1,123 | 3.10 | 2.39 | 0.97 | 3.20 | 2.46 |
| a97a1c0b | 3.09 | 727, 1,209 | 2.68 | 2.38 | 0.95 | 2.82 | 2.51 |
| 18d8358e | 2.92 | 728, 1,068 | 2.66 | 2.14 | 0.87 | 3.06 | 2.46 |
| a97a1c0b | 3.22 | 743, 1,208 | 2.83 | 2.46 | 0.98 | 2.89 | 2.51 |

Every verdict was right in the four runs that finished. As measured, the ratio is 1.01. Scaled by the others it is 0.96, with the shards at 0.91 and the lanes at 1.02.
The p99 is about 0.1 s higher in both runs, which was not traced. Small clusters were not timed.

## What gained nothing, or too little

| Option | Result |
|---|---|
| Acknowledging sources without a standby connection at once, for their earlier frames | Nodes with 20,000 open files have room for only about two thirds of the standbys. The other sources ask every second, and were answered after the commit, for about 140 ns an event. Answering while the socket is warm **gained nothing that shows** in the lanes' system time. It lets a primary that is cut off answer for up to 0.2 s longer. It is commit 2a3b8301b, and was taken out again |
| Acknowledgements every 5 s | It saves a fifth of the writes, since those sources cannot wait longer, and widens early bounds by 3 ms. One run could not tell it from the noise |
| A prefetch instruction, which would need native code | In C, over 2 GiB, a miss took 9.1 to 9.4 ns with plain loads of 256 lines, and 6.5 to 6.7 with prefetches first. That is about 20 ns an event. A load inside a loop that computes took 60 |
| Passes of 200 or 400 ms, in windows that hold them | 447 and 456 ns a copy, against 503 for 100 ms, and 493 for 200 ms in today's windows. That is up to 4% of a node, for turns twice as long and twice the arrays |
| Passes small enough for the cache, at a tenth of the rate | No cheaper |
| Wider inlining, no safepoints in loops, less unrolling | Each within 10%, either way |

Counting messages by kind on two real nodes showed nothing needless: 21,000 frames had 4,500 acknowledgements, 400 to 1,700 questions for the time, and about 20 refusals.

**My wrong guess** was that overlapping more misses, or a smaller working set, would gain much. [An earlier attempt](event-cost.md) had found the same.

## What could reach 0.67

None of these was built. The shares are worked out from the first table.

| Design | At most | Price |
|---|---|---|
| The second copy takes no steps. It receives the changed rows every second or so, and replays the log from there if it must take over | 26%, less 5 to 8 for those rows | A checkpoint of all of an engine's state that is incremental and that cheap. A shard's pause is no longer hidden, and twins no longer check each other |
| One twin sieves each window, and sends the other its changes to rows | 11% | Both must end their passes at the same times, and every row crosses the network |
| Lanes add up the amounts of busy keys | 3% for the hottest, and under 18% for all | A shard must ask for the events again whenever a total is near a limit or a gap |
| Frames every 750 ms | 3% | Every alert is 250 ms later |
| The rest of the small items: copies in the links, the scan of the sources, records of pages, growth of the index | 5% | |

So only the first, with most of the rest, comes near. It trades away some of what [twins](twins.md) were kept for.

## Without a twin

Before building that design, I measured the most that it could give. With [this patch](event-path/passes-and-one-copy.patch) on 8063ea57 and `ONE=1`, the second copy is not fed and does nothing. It ran the command above, once, on an idle machine.

| | CPU-s per million | Cores: shards | Lanes | Disk | Links | Compiler | Bytes an event: network | Disk |
|---|---|---|---|---|---|---|---|---|
| Twins | 3.52 | 3.12 | 2.25 | 0.75 | 0.46 | 0.26 | 225 | 143 |
| One copy | 2.18 | 1.32 | 2.12 | 0.31 | 0.30 | 0.20 | 159 | 105 |

Every verdict was right in both. The first row overstates twins: it was the machine's first run, which pays for touching its memory, and it cycled through the passes below. Against the 2.9 to 3.35 of 18d8358e on other machines, one copy is **0.65 to 0.75**.
That is with no second checkpoint and nothing to fail over to, so any real design lands above 0.67.

| A second copy that | Would cost, on paper | Why it was not built |
|---|---|---|
| Only stores checkpoints | About 0.75 | It replays up to two minutes of log, where alerts are due within 3 s. With a tenth of the state, [that took 7.7 s](twins.md). As a switch it needs checkpoints to be sent, and a second way to fail over |
| Applies the first one's changes to rows, and builds its index when it takes over | About 0.8 | Nearly every event changes a row, so 60 bytes an event still cross the network. Sources' numbers differ between nodes, and the engine's rows, doubt and races have no such log. A takeover would index 15 million rows on each survivor, and more with rows on disk |

Twins stay.

## Longer passes at full load

With `VARIANTS=4`, the same patch changes the length of passes every 2 s within one run, so that the host's speed is the same for all. The figures are the sieve's CPU for a match that was due, over 48 s.

| Passes | Matches in one, in most ranges | Decoded for each that was due | ns a match: all ranges | The hot range |
|---|---|---|---|---|
| As they are | 77,000 to 109,000 | 1.20 | 278 | 283 |
| With four times the room | 92,000 to 131,000 | 1.17 | 287 | 260 |
| And always on alternate ticks | 102,000 to 134,000 | 1.15 | 285 | 255 |
| And 400 ms long | 180,000 to 249,000 | 1.09 | 320 | 241 |

Only the hot range gained, about 1% of the whole, so nothing was changed. The last row's 320 may be wrong: equal ranges grow their indexes at the same moments, and the two that had been split off gained there.
On two small nodes, at 200,000 events/s, the four gave about 270, 265, 260 and 240. **My wrong guess** was that windows were being cut in two, or their arrays made anew, at full load. No pass was that large.

## Reading checkpoints back

That run's disk threads took three times what they had in 0.3.0. [Each checkpoint is now read back](bugs/N2946-checkpoints-are-not-read-back.md), which cost over twice as much as encoding it, about 4% of a node.
The figures are from profiles of two nodes, one run each, as the ratio of reading back to encoding, which did not change.

| | Ratio |
|---|---|
| Before | 2.19 |
| Reads go past the page cache, as the writes did, and take 1.5 MiB at a time, where each chunk of 256 KiB took two. Checksums leave the shard's thread. Rows are decoded and summed by columns | 1.46 |
| Every caller hashes keys through `KeyHash` | 1.36 |

That is about 50 ns an event, and gives back some of what the check had added. Letting only one twin decode would halve the rest, but a fault in the other's writer would then pass.

## The lanes, by count

| For each event, at 2M/s | Now | Floor | What sets the floor |
|---|---|---|---|
| Reads from sources | 0.04 | 0.04 | A frame from each source every 500 ms |
| Writes to sources | 0.011 | 0.008 | A reading of the clock every 2.5 s. The quarter that has no standby must ask every second, to notice a paused node |
| Wake-ups of a lane for its sources | Under 0.001 | | It visits its sockets every 15 ms |
| Copies of a batch, outside the kernel | 5 | 2 | Three of them take about 28 ns together |

These are worked out from the code and the settings, and the last figure is from a profile. So the system calls are at their floor unless alerts come later, bounds get wider, or a paused node is noticed later.
Costs by the second are as flat as the rest: three nodes at 50,000 events/s took 0.46 core besides the compilers, and no part of that took a tenth.
