# Lanes and the JVM in a backlog

## The problem

At full size, lanes took the backlog of a 10 s pause at only 2 to 2.3 times the load, on 3.5 of 12 cores. The compiler took up to 1.5 cores more, and [a long collection](bugs/N6601-a-long-collection-is-taken-for-a-failure.md) could move a node's lanes.
A backlog of five minutes had never been tried. The first time it was, lanes logged 1.3 times the load, and shards judged 0.12.

## How it was measured

`bench/drain` pauses every node for the load's last seconds, so the backlog waits in the emitters, with the clock bounds of a real outage. Holding back only the shards would have been easier, and would have shown none of the faults below.
At 2M events/s for 300 s the spools take 46 GB, and the log 51 GB.

*The model* is a third of the full size: two nodes of two cores, at 700,000 events/s from 14,000 sources, which is 3,500 for a lane. **Each figure is of one run,** with async-profiler attached, on a shared machine. The host withheld no CPU.

## Where the time goes

Nanoseconds of CPU for an event, until every rule was judged, in the model.

| | Calm | 40 s, with rounds of one tick | 60 s, with all changes | Limit |
|---|---|---|---|---|
| Routing | | 385 | 175 | 70 |
| Checking | | 71 | 47 | 20 |
| Lanes' other work, nearly all of it for each source's reads and writes | | 480 | 310 | 115 |
| Links | 140 | 148 | 94 | 30 |
| Disk | 130 | 172 | 76 | 25 |
| **Lanes, links and disk** | **1,010** | **1,256** | **700** | **260** |
| Compilers | 240 | 402 | 194 | 0 |
| Collector | Under 30 | 63 | 57 | 0 |

The limit for sources is a write of 7.5 µs and a read of 2.5 for each in each round, and two reads a second at three times the load. The other limits are from [routing](routing.md) and [the first table](where-the-time-goes.md).
**The two backlogs are not alike.** The first was stopped 10 s late, in a slow final audit, and so includes most of a second routing for the twins. In the second, twins took their leaders' state. Calm is the second run's.

My wrong guess was that big frames would leave routing as the main cost. But a round has 2.5 s of events, which is only 78 of an ordinary source, and costs that source's lane 30 µs or more. That is more than checking and routing them.

## Rounds of credit

A round ends with its slowest source. Three waits in it were needless.

| Wait | Change |
|---|---|
| For a quiet source's next periodic frame, up to 0.5 s | [N8050](bugs/N8050-a-quiet-source-holds-up-each-round.md) |
| For one more tick, since credit was worked out before the frontier moved | It is now worked out after |
| Once, for the delay of a `Backpressure`, 0.7 to 1.4 s | It is 0 for a source whose credit holds it back anyway |

Together they took 90 s of backlog in the simulator from 14.1 s to 3.9, which is one round a tick. The model then logged 40 s in 7.5 s, or 5.3 times the load. They were not measured apart.

A source that was closing asked for a prompt answer to every frame, and for the time, though no answer could end its close. It now does so only for its last records. Writes of answers fell from about 170 ns an event to 70, between two runs that also differ in the ways above.

[Blocks of 3.5 s](lanes-in-a-backlog/longer-blocks.patch), as in calm, need 29% fewer rounds. In the model lanes then took 0.67 of their calm cost for an event, against 0.71, and shards spilled a little. That is within what runs differ by, so blocks stay at 2.5 s.

## The pace

Lanes that fast starved the shards, whose threads have a lower priority: in the model's first 11 s, 40 s were logged and 10 judged. The cores that the lanes left afterwards were of no use to a range's one thread.

| A lane that is over 5 s behind | 39 s were judged after | |
|---|---|---|
| Goes as fast as it can | 21 s | |
| Slows to twice the clock's pace while shards have 5 s to do | 19 s | Shards were sometimes short of input |
| The same, only while a leading copy on its node is short of CPU | Not measured | In a small run the lane never slowed. A starved copy seldom ends a turn, and only then says so |
| **Slows to three times, while they have 7.5 s to do** | Not measured alone | Chosen |

Both times include 3.7 s in which nothing moved, so the gain was 12%.

**It has a price.** Events stay longer in emitters, where a dying host loses them, and a buffer still grows if the load is then over three times what it was in the outage. A second reader, a model, objected to twice for that reason.
Three times is about what lanes reached before at full size. A lane with posts that have no times never slows, since their gap lasts until it is level.

Copies told a lane of their progress only once a second when they had all its log. The lane then slowed for shards that were idle, which `CreditRoundsTest` showed. They now also tell it after each 2 s of events.

**Staggering the sources' credits** was weighed, so that the frontier would move at every tick, with half as many rounds. But a batch stays in a shard's memory until its last event is judged, and each would span the whole window. Not built.

## Reading the log

Large entries are [written past the page cache](direct-writes.md), but were read through it. Here that costs 2.4 ns a byte, for pages that nobody reads again: `dd` read 417 MB/s so, and 1.5 GB/s directly. A lane's large entries are now read directly, which took the reads from 67 ns an event to 30.
A second reader now goes to the device too. The verdict log, whose entries are read many times, is read as before.

A file that had been idle for 30 s also forgot where its entries start, and walked them by reading 1 MiB of each. So a long backlog was read 1.6 times. A lane's file now remembers.

## The collector

All long pauses came just after the heap had grown: here, and on six real machines, where they took 300 to 640 ms. [N6601](bugs/N6601-a-long-collection-is-taken-for-a-failure.md) has the cause.
[`HeapModel`](lanes-in-a-backlog/HeapModel.java) keeps a queue of batches beside 1.5M small objects, in a node's heap of 4 GiB, on two cores.

| | Live | Longest stop, ms | All stops, ms | The collector's CPU, ms |
|---|---|---|---|---|
| G1, with 60% of the heap warm, as before | 1.7 GB | 143 | 3,823 | 2,568 |
| **G1, with all of it warm** | 1.7 GB | 63 | 931 | 1,624 |
| The same, promoting after one collection | 1.7 GB | 82 | 597 | 1,424 |
| G1, which stayed within its first size | 1.1 GB | 61 | 517 | 1,558 |
| Shenandoah | 1.1 GB | 11 | 71 | 1,904 |
| ZGC | 1.1 GB | 5, but 134 in calm | 16, but 2,979 in calm | 602 |

Shenandoah's thread took twice the CPU to allocate in calm. ZGC gets no huge pages on a usual Linux, and stalled as it first touched memory. Neither was tried on a node, since G1's pauses were by then 120 ms at most in the model.
What survives is the batches that wait, as it must. Copying them takes 25 ns an event.

## The compiler

After a pause, each node threw away the compiled code of its intake, for branches such as *out of credit* that calm never takes.

| Option | Outcome |
|---|---|
| Compile every branch, with `PerMethodTrapLimit=0` | Checking and routing took 232 ns in place of 179, in calm too. Not kept |
| **A stall of 9 s in the [rehearsal](rehearsal.md), and lanes with a crowd** | Nothing in `FrameIntake`, `DataFrame`, `Admission` or `LaneInput` is thrown away after a pause any more. C2 compiled 85 methods in the first 4 s, where it had 126. In calm the compilers took 0.19 and 0.17 cores, against 0.26. The rehearsal takes 31 to 37 s, against 27 |

**The compilers' CPU in the catch-up itself hardly fell:** 0.40 cores against 0.42. What they compile then is spread over connections, closes, JSON and sorting for `status`.

## Routing, which was left as it is

[`BacklogStages`](lanes-in-a-backlog/BacklogStages.java) times one lane alone, with six ranges.

| ns an event | Check | Read and hash | Build the batches |
|---|---|---|---|
| Calm | 38 | 83 | 61 |
| A backlog, in entries of 1.75 MiB | 34 | 85 | 76 |
| The same in entries of 256 KiB | 34 | 83 | 56 |

Large entries leave the processor's cache, but small ones would give each pass seven times the batches. No method has over 5% of the time. [Copying short rows as words, and not checking a time twice](lanes-in-a-backlog/cheaper-copies.patch), gained nothing in two pairs of runs: 85 and 86 ns, against 85 and 86. Nor did the JVM's usual limits on inlining.
The stage waits for its chain of lengths and hashes. Sorting once for all ranges was reckoned at 7 ns, and not built.

## The default buffer does not last a minute at full size

It holds 460,000 events, which is 46 s of a source that emits 10,000 a second. The benchmark has 100 of those, so **a pause of 60 s drops events unless they have `--buffer-kib 65536`.** The contract promises no length of time, and the manual now gives that figure. It was left so.

| Option | Why not |
|---|---|
| 64 MiB by default | A spool goes to the first folder with room for all of it. A container has 64 MiB of shared memory, so every spool there would move to a disk, whose write-back stalls `emit`. And shared memory counts against an application's limit |
| Growing beyond 32 MiB where the volume has plenty | The volume does not tell that limit, so an outage could get the application killed |
| Smaller records | 73 bytes would have to be 51. Of the header's 32, the sender needs 16 for times and bounds, and every adopter reads the format |

## Five minutes

One run each. The small ones have two nodes and the load on the same two cores, at 60,000 events/s from 3,000 sources. They show waits and verdicts, and no speed. Other changes of the same day are in each later row.

| Size | Build | Logged | Judged | |
|---|---|---|---|---|
| Full | Before | 1.3 times the load | 0.12 times | Stopped |
| Small | Rounds of one tick | 260 s in 32 | 23 s in 32 | Stopped. The frontier ran on without sources that were slow to come back, which faster rounds made worse |
| Small | With the pace, and lanes that wait for those sources | After 82 s | After 85 s | One suspect: [N8051](bugs/N8051-an-old-tag-loses-its-proof.md) |
| Full | The same, with cheaper passes | 2.1 times, on 3.85 cores | 1.15 times, once it had begun | Stopped. The longest pause was 286 ms, and no lane moved |
| Small | With that fix, and quieter closes | After 51 s | After 52 s | Every verdict was right, with no gap |
| Full | The same, with the profiler on | 2.3 times, and later less | 1.84 times in all, 5 to 9 s behind the log | Stopped after 214 s of the 300 |

In that last run lanes took 960 ns of an event's 2,740: routing 290, checking 90, and nearly all the rest for each source. A credit's write took 12 µs. Sources have since come to send half as many frames while they wait.

**Why lanes log only 2.3 times the load at full size, where they may go at three, was not traced.** A round took 1.1 s, against 0.5 in the model, with ten of the 12 cores busy. So rounds may be what sets the pace there.
The patch for longer blocks would show that in one run.

## What stands in the way

- **Each source's calls,** 310 ns of the lanes' 530 in the model, and 580 of 960 at full size. Longer blocks would halve them, and double what a shard must hold.
- Nothing is logged for the first 3.5 s after a long pause, or 8 s after one of five minutes.
- At full size the five minutes left 39 GB of the machine's 128 free, a quarter of the way through. A spool gives no memory back until it closes.
