# Putting a shard's input in order

Events reach a shard from several lanes, up to 300 ms out of order, from 40,000 sources. Each is ordered about four times:
in two shards, and in both twins of each. So 100 ns spent here is a tenth of the whole budget of 4 µs.

[`ordering/Ordering.java`](ordering/Ordering.java) plays the standard workload's shape through each option on one thread.
The machine was a shared 32-core EPYC VM with other work on it, so compare within a table.

## Options

| Way, ns for each event that a shard gets | 4 shards | 100 shards |
|---|---|---|
| A heap of event objects | 999 | 710 |
| A queue for each source, and a heap of their heads | 709 | 829 |
| Collect what is due and `List.sort` it | 737 | 608 |
| Radix sort of times and references; events stay in their batches | 179 | 175 |
| The same, with batches sorted at the feed and one table of sources for the node | 76 | 72 |

The first three include making an object for the event. Merging by source looked natural, since each source is in order.
But a shard sees about one event of each small source at a time, so it is a heap with extra steps.

We guessed 30 ns for the radix sort and got 175. The sort itself was 7. The rest was cache misses: on rows that had
arrived 300 ms before, on a table of sources for each shard, and on scanning each batch's times at every one of a dozen
passes. Sorting a batch once at the feed, for both twins, lets a shard read it front to back.

Warming a whole window before applying it did nothing on a real node, because the engine evicts it between blocks.
Touching 256 rows just before they are used took 90 ns to 60.

## How often

At first every lane's entry went to every shard at once. At 300,000 events/s the nodes used 12.5 CPU-s a million, and
waking threads and small sends were the top lines of the profile. Now all feeds send at the same multiples of 100 ms, and
one dispatcher on each node wakes each shard once. That added about 75 ms to the median alert, and waking shards is now
45 ns an event.

## Bytes

On real machines the network cost about 9 ns a byte, and the feed sent most of the bytes. Packing times, sources,
sequence numbers and offsets as bit columns took an event from 53 bytes to 43, of which 32 are its fields. Ordering rose
from about 62 ns to 84. That is a small loss on loopback and a gain on a network, so it stays.

Not built: one copy of an event for each node, split among its shards on arrival. By arithmetic it saves a further sixth of
the feed's bytes with 6 nodes and nothing with many, and sorts each event twice as often. Sending a shard only the fields
that its rules read would save more, but an alert's evidence would then depend on how positions are cut.

## Stalled rules

A rule that waits 30 s at 2M events/s has 60M events waiting, four times over. They could wait in the log and be read
again. But after an outage the log holds each source's whole backlog in one piece, so every stretch of time that fits in
memory would cost a pass over all of it. The inbox spills sorted runs instead, and needs one page of each run to read them
back. `check` uses the same code as its external sort.

Backpressure first followed how far a shard was behind. That would refuse events after every stall, though the shard is
gaining. It now follows how fast the shard's cuts move, from the last moment when it had nothing to do.

## Catching up

Subscribers that are behind are served lowest offset first, so that they merge into one pass over the log. That was wrong
for one case, which only real processes showed. A node restarted, a lane failed over, and the healthy twins, a few entries
short, queued behind the restarted node's copies: alerts took 9.0 s. Serving each range's furthest copy first made it 1.7 s.

At first a subscriber with a full window just fell behind, and was served later from the log. That failed under load, on
real machines and on one. Routing an entry costs nearly as much for one subscriber as for all, so each slow copy cost
another pass, the lanes took 61% of a node, and more copies became slow. Now a slow copy's batches are routed with the
others' and queue at the feed, and passes over the log get a bounded share of the thread.

The same overload showed that backpressure leaked. A copy that waited for another lane told this lane not to hold back for
it. Under load the lanes take turns at being slowest, so each was excused in turn: shards fell 80 s behind and filled the
disk with waiting input. Now only a lane that has stood still for 2 s, with the copy idle, is an excuse.

## Where an event's time goes

CPU samples of three local nodes at 1M events/s from 4,000 sources, in ns an event, on the shared VM while it was fully
loaded by other work. The first column is the first profile at this rate, and the second is `f380ee0` with up to 58M
instances. The nodes' own counters gave 10.5 and 5.8 CPU-s a million, so about a fifth is missing from the samples.

| Stage | First | Later | What changed |
|---|---|---|---|
| Steps, in both twins | 4,240 | 2,540 | The engine fetches its cache misses together |
| Splitting shards | 1,230 | 0 | Larger shards |
| Routing | 640 | 250 | Deliveries that fit the cache |
| Garbage collection | 520 | 160 | Less log kept in memory, and fewer moves |
| Sockets and encoding | 470 | 360 | |
| Ordering | 360 | 290 | Rows touched a block at a time; packing took some back |
| Disk and checkpoints | 560 | 370 | Cheaper snapshots |
| Lanes and logs | 110 | 160 | |
| The compiler, still warming up | 310 | 170 | |

## The budget, and what was left to take

Three local nodes at 800,000 events/s from a cold start, 60M events, on the shared VM while it was busy: 5.0 µs an event
in all. One run. An event reaches about two ranges, and both twins of each. [`ordering/Stages.java`](ordering/Stages.java)
times the first three stages alone, at 1M events/s, in two alternating runs each. The floors are estimates: 5 ns to hash
a key, 2 ns for a pass of a radix sort, 5 ns to copy a row, and 10 ns for a cache miss that overlaps with others.

| Stage, ns an event | On the nodes, before | Alone, before | Alone, after | Floor |
|---|---|---|---|---|
| Route: hash, find the ranges, copy the row | 110 | 65 | 44 | 25 |
| Build batches: sort, pack, copy | 70 | 46 | 45 | 30 |
| Order, four times: unpack, sort, fill a block | 193 | 175 | 129, and a further 28% less with a young block | 70 |
| Read the log's entries | 65 | | | |
| Checkpoints: write rows | 140 | | | 60 at full state |
| Checkpoints: copy pages that change meanwhile | 150 | | | 20 |
| Splits: give and take state | 430 | | | 0 at full state |

- **Routing.** Each of an event's three or four routes had its position worked out and searched for. Nearly always all the
  positions of a leading key lie in one range, so one table look-up for each leading key now answers for all its routes.
- **Ordering.** The inbox picked five numbers from five bit columns for each event, in the trace's order. It now unpacks a
  column at a time into plain arrays and sorts one word an event.
- **The collector's barrier.** A profile of real nodes still showed 18 ns for adding an event to a block. The block's array
  of references had grown old, so each store ran G1's fence. A fresh array for each block took ordering from 118 ns to 85.
  The harness showed this only once its young generation was made small. But on real nodes the same method still took 3.6%
  afterwards, so the barrier was not its main cost there. Our next guess was that the engine pushed the unpacked arrays out of the cache between
  blocks. One block for a whole window saved about 2% of a turn, comparing twins, so that is not all of it either.
- **Bytes.** Lengths in place of offsets, and flags in a column of their own that is nearly always empty, took an event from
  45.5 bytes to 43.5. No hash crosses the network, and keys are 31 of the rest. Sending a hot key once a batch would save
  about 13%, by arithmetic, but the engine could no longer read rows where they arrive. It was not built.
- **Checkpoints.** While the state is small they wrote as much as the log; now half. At full state the two minutes decide,
  and a longer period would not fit the disks. Skipping unchanged rows was not built: a settled hold lives for 3 minutes and
  so is written one and a half times, which caps the saving at about a third of 0.2 µs. Nearly all the cost of copying
  pages was the VM's page faults, at about 4 ms for a huge page.
- **Twins' digests** cost nothing here. The engine keeps them as it goes, for about 1% of a node.

A later profile of the same load, in one run with the engine's own gains in it, gave 3.6 µs in all: 50 ns to route, 70 to build
batches, 230 to order, 100 to write checkpoints, 85 to copy their pages and 115 for splits. So on real nodes routing and
checkpoints gained, and ordering did not, beyond the noise of a busy machine. Its time is in cache misses that the harness lacks.

## Longer turns

We expected longer turns to run on warmer caches, and alerts had 400 ms to spare. Two experiments:

| | Usual | Longer |
|---|---|---|
| [One twin of each range turns every 500 ms](ordering/lazy-twin.patch), in one cluster at 500,000 events/s: ns of its turns for each event that it gets | 530 to 613 | 484 to 572 |
| [Feeds send every 200 ms](ordering/long-tick.patch), on an idle machine, median of three: CPU-s a million at 1M events/s | 7.03 | 7.16 |
| The same at 100,000 events/s | 15.8 | 15.5 |
| The same, alert p50 at 1M events/s | 484 ms | 558 ms |

Five times the length saves 9% of a turn, and twice saves nothing that shows. Rows are touched at random, so there is
little for a cache to keep. Both lost: a lazy twin would save 2% of a node, and no longer hide its twin's pauses. Comparing
twins within one cluster was the only way that we found to see a few per cent on a busy machine.

## One rule's storm

All rules of a shard took one turn together, and all stopped while the verdict log was full, so a storm delayed every alert
on its shards. Now a rule that raises over 8,192 verdicts in a turn gets steps of event time that are short enough to keep
to that, and doubles them again when it calms down. It drops out of the cohort, as a stalled rule does, and alone falls
behind or waits for the log. The storm's first turn is not cut short, nor is one event that fails 500,000 instances:
the engine could not stop inside a step. [Now it can](interrupting.md).

## A faster sort that ran out of heap

Unpacked columns take 76 bytes an event, where times and references took 32, and a spill unpacked all that it wrote at once.
Small nodes then died of a full heap: on separate machines under overload, and with `--memory 1g` after one outage soon
followed another. Our first fix, runs of 262,144 events and a bound on ordinary windows, passed one run of the fault check
and failed the next. A heap dump showed three copies sorting at once, beside 99 MB of input, since each busy copy could hold
a thirty-second of the node's memory whatever their number. Runs are now sized by the memory that the inbox is allowed, and
busy copies share a sixteenth.

## What still grows

A feed forgets the names of sources once it has 65,536. The tables from a lane's numbers for sources to a node's, and
the sets of sources that each copy has been told of, still take 4 bytes and one bit for each number that the lane has given out.
