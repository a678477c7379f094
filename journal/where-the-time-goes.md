# Where the time goes

The main job at full size on one machine: 2M events/s from 40,000 sources, on four nodes of three cores, with the load on the other 20 cores of an idle virtual machine (AMD EPYC). There is no TLS, and all traffic is on loopback.

```sh
CORES=3 bench/where --rate 2000000 --sources 40000 --calls
CORES=3 bench/profile --rate 2000000 --sources 40000
```

`bench/where` has each node log when a lane or copy passes a time (`StageLog`), reads `/proc` every second, and subscribes to the verdicts. *Steady* is the 30 s after the first 40, in which state still grows.

## The first table

One run of each command, at b67779f6 with the stage log added. Every verdict was right, and the host withheld under 1% of the CPU.

| | Measured | The limit | Times the limit |
|---|---|---|---|
| CPU for an event | 3,073 ns, or 325,000 events/s a core | 530 ns | 5.8 |
| An alert's delay, typical | 737 ms | 515 ms with two frames a second | 1.4 |
| An alert's delay, p99 | 1,189 ms | The same | 2.3 |
| With `prompt`, typical and p99. Three nodes, 100,000 events/s, 2,000 sources | 232 and 372 ms | 115 ms with ten frames a second | 2.0 and 3.2 |

**The limit for CPU** prices what this design cannot avoid, at costs that were measured alone on such a machine: 10 ns for a cache miss that overlaps others, 0.1 ns for a copied byte, 0.24 for a byte through TCP,
2.5 µs for a small read with its share of epoll, 7.5 µs for a small write, and 45 to 80 µs to write and sync 512 KiB. The counts are in the next table. They are a calculation, and no program has reached them.

**The limit for delay** is one period between frames, since no rule may pass a time until every source has promised it, and about 15 ms for two synced commits and the hops between them.
Shorter periods cost CPU: all 12 cores could read 40,000 sources about 120 times a second, and do nothing else.

### An event's CPU

The totals of each kind of thread are from `/proc`. Their parts are from the profile, of another run, without the replays for a range that it split meanwhile.

| Threads | ns an event | Limit | Counted as | Largest parts |
|---|---|---|---|---|
| Shards, both twins | 1,380 | 225 | 3.4 deliveries, 9.4 cache lines of rows, ten steps | Decoding and hashing 310, finding rows 227, sums 160, writing rows 157, the index 133, steps 121, grouping 90, checkpoints 84 |
| Lanes, in the kernel | 450 | 160 | 0.04 reads and 0.008 writes | Writes about 200, reads 151, epoll 55 |
| Lanes, in Java | 640 | 90 | One scan, two hashes, three copies | Routing 322, checking 98, each tick's scan of the sources 30 |
| Links | 220 | 30 | 123 bytes | The kernel 130 |
| Disk | 160 | 25 | 89 bytes | Reading checkpoints back 100, the log 70 |
| Compiler | 140 | 0 | | |
| Collector, control, HTTP | 80 | 0 | | |

A source causes 2.14 reads and 0.83 writes a second, with the links' few among them. The nodes make 3.6 system calls a second for each source, all told.

### Phases

| Phase | Done means | Half | 90% | The last |
|---|---|---|---|---|
| Start, from launch | A node listens. It has [rehearsed](rehearsal.md) until then | 28 s | 29 s | 29 s |
| | A source is connected | 39 s | 41 s | 43 s |
| Cold start, from the first event | A copy stays within 2 s | At once | 13 s | 14 s |
| | A node stays within 1.25 times its later CPU | 19 s | 39 s | 39 s |
| Steady, from a typical moment | A lane has sent all events up to it | 614 ms | 635 ms | 635 ms |
| | A copy has judged it | 711 ms | 809 ms | 819 ms |
| Steady, the slowest 1% of moments | A lane has sent them | 743 ms | 798 ms | 798 ms |
| | A copy has judged it | 1,139 ms | 1,271 ms | 1,500 ms |

In the first 10 s the nodes took 8.5 cores, of which 1.6 compiled, and p99 was 3.1 s. From 20 s on they took 6.0 to 6.5, of which 0.3 compiled.

### An alert's delay

The figures are means in ms, of the tenth of 3,582 alerts around the median and of the slowest 1%. Each alert is followed through the lane that came last, and the twin that raised it first.

| Stage | It is | Typical | Slowest 1% | `prompt`, typical | Slowest 1% |
|---|---|---|---|---|---|
| Every source has promised its time | Waiting | 511 | 507 | 115 | 210 |
| The lane's next entry with that frontier | Waiting | 70 | 285 | 59 | 141 |
| The entry is on two disks | Disk, sending | 10 | 11 | 2 | 3 |
| The feed's tick | Waiting | 34 | 24 | 20 | 16 |
| Routing | Computing | 13 | 7 | 1 | 1 |
| The link, and the copy's thread | Sending | 8 | 13 | 1 | 1 |
| The copy's turn | Waiting | 12 | 274 | 0 | 4 |
| Judging | Computing | 38 | 51 | 4 | 4 |
| The verdict is on two disks | Disk, sending | 9 | 12 | 4 | 3 |
| The subscriber has it | Waiting, sending | 28 | 49 | 26 | 29 |
| **All** | | **734** | **1,233** | **232** | **411** |

So a typical alert spends 89% of its delay waiting, 7% being computed, and 4% on disks and links. Ticks are 100 ms apart, so the 285 ms hold a promise that came late.

### The cores

| Of the 12 cores' time, steady | |
|---|---|
| Computing: shards 23%, and lanes, compiler and the rest 17% | 40% |
| In the kernel, nine tenths of it for sockets | 13% |
| Idle, with a thread waiting for the disk | 5% |
| Idle, waiting for the next frames or tick | 42% |

The nodes took 1.33 to 1.71 cores. No thread took over 0.28. Work comes in bursts at each tick, so threads also queue for cores: shards for 0.98 s in each second, lanes for 0.66, links for 0.34 and disk threads for 0.36.

### Why the last were last

| | |
|---|---|
| Lanes | No lane is slower: none was last in over 19% of moments, and the last is 21 ms behind the median. In the slowest 1% all are late together, as they would be for one pause of a load process, whose sources are on every lane. `bench/where` has since listed such pauses: up to 41 ms in a full run, and 213 on crowded cores |
| Copies, typically | By design. Twins [judge on alternate ticks](event-cost.md), so half are 100 ms behind, and no alert waits for those. No copy was last in over 15% of moments |
| Copies, in the slowest 1% | Even the first twin began its turn 274 ms late. What held both was not traced |
| The cold start | More work: the compiler, and a range that the balancer cut, as it did in every run. In the profiled run the cut was inside the hot account, the pieces were still replaying after 40 s, and an event cost 4,372 ns |

## What was tried

The machines are busy only half of the time, and no tail is long. So the way to more events for each core is to give each less to do. The largest gaps to the limit are the shards' 1,155 ns and the lanes' 840.

### Cutting beside the hot account, which was kept

The profile had 103 ns in `BatchMatcher.placeExactly` and 49 in `Router.selectEach`. Both run only for a key at a range's end. The balancer cuts a busy range at the median of its steps, and the hot account has about 40% of its range's by the workload's shares, so the median is usually inside it.
Its running total cannot be shared out. One piece therefore still gets every event of the account, the other gets half of the holds again, and both place each event one by one.

[A patch](event-path/cuts-at-a-hot-key.patch) runs the layouts in turn, a second each, in one process: `verification/microbench/run sieve cuts 600000`. It has four ranges and one copy. The figures are of one run on crowded cores.

| The hot range is | ns an event, in all shards | Its busiest piece, over the whole range | Making and routing an event |
|---|---|---|---|
| Whole | 589 | 1 | 821 |
| Cut inside the account, as before | 691 | 1.18 | 907 |
| The same, placing a busy key once for each run of events | 676 | 1.09 | 904 |
| **Cut beside the account** | 604 | 0.63 | 850 |

So that cut relieved nothing, and made the shards 17% dearer. An earlier run, at 400,000 events/s, gave 812, 935, 909 and 829. [Hot keys](hot-keys.md) had found that a cut inside a key costs nothing, but that was before the sieve made steps cheap.

Now a cut moves to the nearer end of a key, unless that key has more than one piece's share (`WorkProfile.besideLightKeys`). The router takes its short way for any key that no cut parts, where it had given up on all keys near a cut.
The price is less even pieces: of two, one may have three quarters of the steps. No alert is later, and a crash loses no more. A key with over half of its range's steps is still cut inside, even if a total makes that useless.

### Fewer frames and answers, which was not kept

Counting the emitters' messages by kind, on two small nodes, showed nothing that is not needed.

| For a source of a crowded lane, in a second | | Needed for |
|---|---|---|
| Frames | 2 | Its promise, which every alert waits for |
| Acknowledgements, with a standby connection | 0.4 | Reading the clock |
| Without one, as a third are when a node has 20,000 open files | 1 | Noticing a paused node |
| Questions on the standby connection | 0.04 | Firewalls |
| Other questions for the time, and frames sent again | Under 0.01, besides the sources that flush | |

That makes 0.65 writes, and the full run had 0.83. The difference was not traced: its count covers 5 s, in which many standby connections may have asked together.

So fewer calls mean later alerts. [A patch](event-path/pace-within-a-run.patch) changes the pace every 12 s of one full run, so that the host's speed is the same for all. Each figure is one stretch of 7 s.

| Frames, acknowledgements | Cores of the lanes | Of which the kernel | TCP segments a second | An alert, typical and p99 | A host that dies loses |
|---|---|---|---|---|---|
| Every 0.5 s and 2.5 s, as they are | 2.15, 2.11 | 0.91, 0.96 | 240,000 | 737 and 1,189 ms | Up to 0.5 s of events |
| Every 1 s and 3 s | 1.71, 1.67 | 0.65, 0.65 | 150,000 | | Up to 1 s |
| Every 1 s and 5 s | 1.55, 1.62 | 0.57, 0.61 | 144,000 | 1,236 and 1,610 ms | Up to 1 s |

The delays are of whole runs. In the last row's, a source caused 1.15 reads and 0.71 writes a second, the lanes took 1.81 cores against 2.18, and an event cost 2,987 ns against 3,073. Its p99 from cold was 4.3 s against 3.1, and one later 5 s had 2.03 s.
That is 6 to 9% of the CPU by the lanes' threads, for half a second on every alert, twice the loss with a host, and no slack under 2 s. A lane [already slows its sources](six-machines.md) when packets fill its machine, which is when that price is worth paying.

**My wrong guess** was that the lanes' cost was mostly the kernel's for each packet. It is 41% of them, and 15% of the whole.

### Longer ticks and passes, which was not kept

In that run, ticks of 200 ms seemed to save 13% of the shards. [A second patch](event-path/ticks-within-a-run.patch) parted the causes, in eight stretches of 2.4 s each. The host withheld 428 CPU-s of that run, and equal stretches differed twofold.

| Ticks of lanes and feeds, and passes, in ms | Cores of the shards: median, mean | On two small nodes, at 250,000 events/s |
|---|---|---|
| 100, 100, 200, as they are | 3.06, 3.40 | 0.39, 0.39 |
| 100, 200, 200 | 2.68, 3.10 | 0.35, 0.38 |
| 100, 100, 400 | 3.01, 3.31 | 0.31, 0.32 |
| 100, 200, 400 | 3.15, 3.40 | 0.33, 0.37 |
| 200, 200, 400 | 2.95, 2.88 | 0.33, 0.36 |

A whole run with passes of 400 ms, on a quiet host, had the shards at 2.62 cores against 2.76, and alerts at 820 and 1,185 ms. A gain of 2% is within what equal runs differ by, and its 80 ms are certain.

## The second table

One run of `bench/where` at a63be05f, with every verdict right and a quiet host. **No range was cut in it, so the change above played no part.** It shows what the job costs on six ranges, and what other changes since the first table did.

| | First | Second | The limit |
|---|---|---|---|
| CPU for an event, ns | 3,073 | 2,810 | 530 |
| Of which shards; lanes in Java; lanes in the kernel | 1,380; 640; 450 | 1,180; 575; 465 | 225; 90; 160 |
| Links; disk; compiler | 220; 160; 140 | 210; 120; 165 | 30; 25; 0 |
| An alert's delay, typical and p99, ms | 737; 1,189 | 725; 1,103 | 515 |
| Cores' time: computing; kernel; waiting for the disk; for input | 40; 13; 5; 42% | 35; 13; 5; 47% | |
| Nodes listen: half, 90%, the last, s | 28, 29, 29 | 26, 28, 28 | |
| Sources are connected | 39, 41, 43 | 35, 37, 38 | |
| From cold, copies stay within 2 s | 0, 13, 14 | 0, 0, 4 | |
| Nodes are warm | 19, 39, 39 | 18, 40, 40 | |
| Lanes have sent a typical moment, ms | 614, 635, 635 | 612, 628, 628 | |
| Copies have judged it | 711, 809, 819 | 699, 789, 796 | |
| The same, for the slowest 1% of moments | 1,139, 1,271, 1,500 | 853, 947, 963 | |

| An alert's stages, ms | Promises | Entry | Commit | Feed's tick | Routing | Link | Turn | Judging | Storing | Subscriber | All |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Typical | 511 | 61 | 10 | 35 | 11 | 6 | 14 | 37 | 9 | 29 | 722 |
| Slowest 1% | 514 | 69 | 68 | 94 | 9 | 21 | 26 | 47 | 27 | 49 | 924 |

The last were last because a slow commit missed the feed's tick. No turn took over 91 ms, and no node paused for over 24.
The benchmark's own p99 is higher than these stages add up to, and its latest alert took 5.7 s. It counts from an event's planned time, and also counts alerts that are due after the steady time. That alert was not traced.

### Against 18d8358e

The two ran in turn, and a node was killed 46 s into the load: `KILL_AFTER=57 CORES=3 bench/summary --rate 2000000 --sources 40000 --warmup 40 --seconds 30`. Every verdict was right in the five runs that finished.

| Commit | Seed | Host withheld, CPU-s | CPU-s per million | Cores from 10 to 40 s | Worst p99 of 5 s from cold | p99, ms | Latest alert, ms | Longest wait to be accepted, ms |
|---|---|---|---|---|---|---|---|---|
| 18d8358e | | 145 | Stopped, over 50 s behind, unchecked. It was the machine's first run | 10.2 | | | | |
| a63be05f | 20335 | 3 | 2.93 | 6.1 | 2.0 s | 3,374 | 3,697 | 2,643 |
| 18d8358e | 14372 | 5 | 2.99 | 6.5 | 2.8 s | 1,874 | 2,173 | 1,053 |
| a63be05f | 17132 | 69 | 3.07 | 6.9 | 2.9 s | 2,027 | 6,349 | 1,436 |
| 18d8358e | 27098 | 1 | 2.85 | 5.8 | 2.0 s | 1,520 | 1,999 | 966 |
| a63be05f | 28264 | 4 | 2.78 | 6.2 | 1.9 s | 2,788 | 3,103 | 2,246 |

**The CPU is the same:** the ratio of the medians is 1.005, where the aim was 0.67. The cut beside a key has shown its gain only in the microbenchmark.
**A kill costs more than it did,** in all three runs: accepting stops for 1.4 to 2.6 s, against 1.0 to 1.1. The cause was not traced.

## What stands in the way of twice the limit

Twice the limit is 1,060 ns an event, and a p99 of 1,030 ms. The figures are the first table's.

| | The measurement |
|---|---|
| The shards alone take more than that, and their cost is spread thin | 1,380 ns, in which the largest stage has 310 and [no method has 3%](event-path.md#where-it-goes) |
| So does all else | 1,690 ns. With the second twin doing nothing at all, the whole was [2,180](event-path.md#without-a-twin) |
| A small write costs 12 µs on loopback, where it includes waking the emitter, and a read 5 with its epoll | 450 ns in the kernel for 0.017 writes and 0.043 reads an event. Half as many frames leave 290 to 350 |
| A lane parses every event twice, and sorts and copies it for each range | 420 ns for checking and routing, in parts of 15 to 50 |
| The compiler is still at work after 40 s | 140 ns, which [falls to about 20](event-cost.md#where-it-went) after four minutes |
| For delay, p99 is 160 ms too high because of stalls that last a few ticks | The slowest 1% wait 215 ms longer for a frontier and 260 longer for a turn. In most periods of 5 s, p99 is 0.82 to 1.04 s |

Half as many frames, no twin and a warm compiler together would leave about 1,800 ns, by subtraction. The rest needs lanes that add up events before they send them, or sources that share connections, and either is another design.
