# The verdict log: each ID once, in bounded memory

## The problem

Both twins publish every verdict, a restarted shard publishes some again, and the scout publishes
some early. Readers must see each ID once, for 30 days: at 100 a second that is 260 million IDs, or
4 GB bare. The log must also fail over within 2 s, so a new primary cannot first load them.

A repeat has the time of its original. So 0.1.0 cut the log into runs, kept the span of each run's times, and searched the runs that
spanned a batch's times. That is cheap while all shards are level. Under overload they are not: each run then holds verdicts from
shards that are minutes apart, every run spans every time, and every batch searches them all. After 110 s of overload the log was storing
0.4 MB/s, with 10 GB to get through.

## Options

Only the last was built. The others fell to the argument given.

| Option | Why not |
|---|---|
| A window of recent IDs | Nothing bounds how far back a replay goes. A node that was paused for an hour wakes and publishes |
| A watermark for each range and rule | The scout is early, a gap holds verdicts back, and every shard reports the same gap, so IDs are needed anyway. And a mistake in a watermark loses an alert, where one in an index repeats it |
| All IDs in RocksDB | A look-up and a write for each verdict, which block a thread that lanes share |
| Pages for fixed slices of time | No width suits both 100 verdicts a second and 500,000 at one instant |
| Several logs | One thread is enough, below, and a cursor would stop being one number |
| An index ordered by time and ID, paged to a scratch file | Chosen |

Each shard works in a page or two of that index, wherever in time it is. Its directory takes about 160 bytes for 3,000 to 6,000
verdicts, and when that passes 1/256 of the node's memory the earlier half is forgotten. The runs remain, for retention and for filling
the index: a new primary starts empty, and reads a run back once, when a verdict comes whose time it spans.

The first plan keyed runs on the time at which a verdict is *decided*. That differs between the scout
and the exact engine, and for a violation that a gap held back. The verdict's own time does not.

## Measured

`log/Repeats.java` gives the CPU of the log's thread on a node of 1g, with 12 shards and both twins publishing. Its disk is in memory.
Figures are millions stored a second, one run each on a busy machine. The first build was stopped after 30 s.

| Shards | Verdicts | 0.1.0 | The index |
|---|---|---|---|
| Level, with twins just behind | 10M | 6.2 | 3.9 to 5.8 |
| Each at its own lag, with twins half the run behind | 2M | 0.78 | 1.7 |
| | 10M | 0.18, and falling | 2.3 to 2.6 |
| | 25M | | 2.8 |
| All at one instant, with twins half the run behind | 1M | 0.90 | 1.3 |
| | 5M | 0.15, and falling | 0.30 |

The last row is the weak case. Verdicts of one instant are spread over all its pages, so once those outgrow 1/32 of the node's memory, which is
about a million verdicts for each gigabyte, every 8 MiB of batches reads and writes them all.

On three nodes of 1g that shared three cores, a timer that failed each millisecond for 2,000 keys gave 18,176,000 verdicts. They were stored at
about 0.9M a second, each once and with none missing, and the primary's live heap was then 68 MB.

The price of leading at once is paid after a failover, if a copy then replays from far back. With the primary paused for 5 s at 500,000 verdicts a
second, that rule's lag rose to 20 s while runs were read back one at a time, and to 10 s with four at a time. Another rule's stayed under 1 s.

## What failed

Simulated clusters never fill a page, so seeds were run with pages of 64 slots and room for 4 KB of waiting verdicts. Eight of 300 then
stalled. The index counted its pages before a read-back had gone in, found itself too large afterwards, and forgot what the waiting batch needed.

New tables of 128 KiB lived just long enough to be promoted, and brought a node of 1g to a full collection with 81 MB live. They are now reused.

## Why not LZ4

Batches store a verdict as its [differences from a model](storms.md). `log/Compression.java` compares that with LZ4, in its Java
build, over whole verdicts. Figures are for one verdict.

| Batch | Models: bytes | To write | To JSON | LZ4: bytes | To write | To JSON |
|---|---|---|---|---|---|---|
| 3,000 missed deadlines | 73 | 0.17 µs | 0.65 µs | 61 | 1.6 µs | 3.4 µs |
| 3 of them | 132 | 0.43 µs | 3.1 µs | 119 | 1.8 µs | 2.9 µs |
| 3,000 suspects of races, each with its own reason | 449 | 1.7 µs | 2.9 µs | 71 | 1.5 µs | 2.8 µs |

LZ4 is a sixth smaller on a storm, and would let the writer of blanks and the JSON stencil go, though not the reader of released logs. But
it adds 0.7 s on one shard's thread to a storm of 500,000, which has 2 s in all and already takes 1.5. So models stay. The last row is their
price, and the cure for it is to make the reason a blank.

## Retention by size

In 0.1.0, verdicts that filled a disk stopped all events for good. A fixed default size is wrong for most disks, so verdicts take no more than
they leave free, after 512 MiB. Holding them for a failing destination would let one dead webhook stop the cluster, so they go, and the destination is told.

Files are deleted a second or two after a trim. Until then the room is neither the log's nor free, so it is counted as free, or each trim would
cause another. With three nodes on one disk of 900 MB and 500,000 verdicts a second, the log stayed between 59 and 92 MB, and every event was accepted.

## Verdicts that wait

A shard used to stop when 64 MiB waited, whatever the node's memory, and only between turns. A change of rules made it finish an interrupted storm at
once. Now the copies on a node share 1/32 of its memory. At half of its share a copy holds back its storms, and at all of it the engine stops any
rule at its next verdict, also in the middle of a change, a merge or a scout's reading.

## A primary that is cut off

It cannot know that it has been deposed, and used to tell followers for as long as it was cut off that nothing was new. Committing an entry before
each empty answer would prove that it leads, at two syncs a second for ever. Instead it keeps silent once it has not heard its backup for half a second.

## Storms

`log/storm FOLDER PORT` closes an account with 500,000 holds on three local nodes, twice, and then lists the million. Pages of 2 MiB in place of 512 KiB,
with JSON written in parallel, took the listing from 5.9 to 9.3 s down to 2.5 to 3.3 s: each page is a round trip through several threads. [storms.md](storms.md) goes on from there.

Followers are served from memory. At first they read from the log, and on a disk with syncs of 80 ms
a simulated storm held another rule's alert for 3 s, though it had been stored after 1.5.
