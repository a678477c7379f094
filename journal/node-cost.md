# What a node costs outside its shards

## The problem

Once the sieve keeps most events from the engine, the rest of a node is a large part of its cost. And since each source of the benchmark has
[a sender of its own](separate-senders.md), each asks for the time before each frame, which made the sources the largest item.

## Where the time went

An idle machine, four nodes of five cores, 1M events/s from 20,000 sources, 28 s of warm-up and 20 s under async-profiler. Before and after ran alternately, three times each. The
first run of "before" fell 28 s behind, at 13.6 CPU-s per million, and is left out of the table. Ns an event, in all nodes.

| Stage | Before | After | Floor | The floor is |
|---|---|---|---|---|
| Writing to sources | 803; 794 | 526; 536; 554 | 300 | One write a second for each, at the 15 µs that one costs here |
| Reading from sources | 279; 232 | 210; 188; 177 | 100 | Two reads a second for each |
| Lanes' and feeds' ticks and messages | 313; 269 | 213; 207; 179 | 30 | One checksum and one copy of each entry and batch |
| Links between nodes | 312; 281 | 270; 271; 253 | 60 | 190 bytes at 0.31 ns |
| Disk | 178; 181 | 124; 111; 116 | 50 | One sync a tick for each copy |
| Checking events | 112; 94 | 111; 97; 90 | 60 | |
| Verdict log, HTTP and control | 168; 150 | 149; 144; 147 | | These are costs a second, not an event |
| Collector | 108; 75 | 96; 101; 82 | | |
| **All of these** | **2,273; 2,076** | **1,699; 1,655; 1,598** | 600 | |
| Routing | 456; 422 | 463; 463; 414 | | |
| Compiler, still | 357; 329 | 384; 340; 352 | | |
| The whole node, without the sieve, CPU-s per million | 8.67; 8.12 | 8.04; 7.65; 7.32 | | |
| Alert p99, ms | 858; 827 | 823; 827; 823 | | |

So a quarter went, and the floor is still far. The changes were timed together, and what each gains is read from the stage that it touches.

| Change | Stage | Gain |
|---|---|---|
| A lane puts an acknowledgement before the time, and a source that gets those asks for none | Writing to sources | 260 ns. A busy source gets two writes a second and not three |
| Edge-triggered epoll | Reading | About 60 ns |
| Entries of up to 1.75 MiB, so one a tick | Ticks, disk, and the shards' ordering | Shared with the next three. Ordering fell from 794 and 692 ns to 700, 625 and 554 |
| Each tick's scan of the sources runs over an array, and asks for a floor only if a source is behind | Ticks | With the entries and messages, 90 ns. The scan had been 44 |
| Frequent messages without names, and their arrays not copied | Links, ticks | Links fell by 30 ns |
| [Direct writes](direct-writes.md) | Disk | 60 ns |
| Varints read a word at a time | Checking, routing | None that could be seen |
| Large frames leave in pieces of 256 KiB | Links | Not timed. Netty pools no buffer over 1 MiB |

Against the released commit the gain is not to be seen. In three alternating runs of 45 and 15 s, with the sieve on, the logs' threads took 1,356 to 1,505 ns before, and 1,411 and 1,486 now with the same
shared sender, or 1,599 with a sender for each source. The disk's took 236 to 413, and now 263 to 298. A shared sender seldom asks for the time, so it gains nothing from the largest change. Those threads
have also taken on a backup's replay and more routing, and the window probably held each log's first scrub. None of that was traced.

## Acknowledgements that nobody asks for

A write costs the node three to four times what a read does, since on loopback it includes the delivery and waking the emitter. An acknowledgement every 2 s would
have saved half as much, and a paused node would have been noticed a second later. Now the lane remembers what it would have said to the last frame, and says it with the
next `Time` if that frame's entry has been committed. A deposed primary commits nothing, so its sources go back to asking, and suspect it no later than in the worst case before.
Released emitters take such an acknowledgement like any other, and go on asking.

## Messages

Each has an ID in one table, so a class can be renamed. Sixteen frequent or large ones travel by position, through one reflective codec. We did not write codecs by hand: a
message would then be written three times, for a cost that is by the message and not by the event. The rest stay in CBOR, where a component can be added without a new ID.

**My wrong guess** was that CBOR was most of the links' cost. It was a tenth. What is left is the kernel's copies and wake-ups, and three copies of our own.

## Being behind made more work

With 40,000 sources and too few cores, the lanes' threads took 0.7 to 0.8 of a core in each node while they accepted nothing. There were two causes.

- A source that was out of credit still asked for the time before each frame, though it could send no record. It no longer does.
- A question for the time that waits for a busy thread makes a loose reading. The emitter then asks again every 10 ms, and its events' bounds widen, so more of them race.
  The lane now dates the question by the kernel's stamp on its packet. `TCP_INFO` would have needed no native call of our own, but it counts in the kernel's
  ticks, which a virtual machine can hold up, and an age that is too great makes a false bound. The stamp is by the wall clock, so `WallClockAges` distrusts it once that has moved.

With both, the lanes took 0.3 of a core in such a stretch, in one run each with three cores a node and not two. On a calm pair of nodes the median bound fell from 2.7 ms to 1.4, and the greatest from 6.2 to 3.2.

**A failure:** the first edge-triggered build hung with a slow reader. Netty's `EpollIoOps.with` returns its receiver if the two share any bit, and both had the edge's.

## The second pass

The budget for everything outside the shards was 1,100 ns an event, at 50 events a second for each source. It is missed.

**Method.** Two nodes on two cores of a busy machine, with 500,000 events/s from 10,000 sources on three more, which is each node's share of 1M events/s on four. Their dispatchers were patched to hand the shards empty batches, or
the cores would not have been enough. So there were no verdicts, and the caches were warmer than they really are. 25 to 30 s of warm-up and 12 s under async-profiler, one run each. Stages that did not change moved by about 10%.
The first column is of whole nodes at 300,000 events/s, so only its first rows compare with the others.

| Ns an event | Before | [Tentative frames](tentative-frames.md) | Fewer wake-ups | All of the changes below |
|---|---|---|---|---|
| Writing to sources | 411 | 277 | 257 | 169 |
| Reading from them | 205 | 148 | 125 | 121 |
| Epoll and pacing | 209 | 109 | 98 | 88 |
| Sessions | 142 | 104 | 85 | 73 |
| Checking events | 114 | 137 | 135 | 122 |
| Routing | 198 | 248 | 238 | 213 |
| Ticks and messages | | 234 | 212 | 159 |
| Links | | 204 | 201 | 154 |
| Disk | | 229 | 183 | 94 |
| Services, HTTP, control and the collector | | 193 | 165 | 137 |
| **All** | | **1,882** | **1,699** | **1,332** |

A source now causes 2.2 reads and 0.5 writes a second, where it caused about 4 and 2. The nodes make 3.5 system calls a second for each source, all told. What each change gains is read from the frames that it touches.

| Change | Gain |
|---|---|
| An acknowledgement every 2.5 s, not 1.5 | 80 ns |
| Acknowledgements that need no commit count against a lane's being quiet. I had forgotten that, so each flush got an entry of its own | Most of the last fall in disk and links. It only undid my own mistake |
| The pause before a scrub follows the log's size. The first had come after a minute, whatever the size | 33 to 80 ns, in a run's second minute only |
| The dispatcher and the verdict relay run on a link's thread | About 20 ns |
| A write and its sync are one operation, and their thread is woken outside the lock | A seventh of the disk's context switches |
| The boot's ID is read once, and a reading of the clock looks at it twice and not seven times | About 20 ns |
| A head every 64 MiB, not 16, since a backup no longer replays from one | About 15 ns |
| Rows of up to 56 bytes are copied as words, not 40. A quarter have a tag, and the branch could not be predicted | 15 to 20 ns |
| No search for sources to name, if an inbox knows all of a delivery's | Up to 15 ns, once it has met them |
| Verdicts' messages travel by position | About 10 ns, on paper |
| `SO_RCVLOWAT` while a large frame is half read | None that could be seen on loopback, whose packets are 64 KiB. It is kept for real networks, where it was not measured |
| A rise of credit goes only to a source that needs it, and takes its acknowledgement along | Not timed. Under pressure, credit and acknowledgements had been a quarter of the lanes' threads |

**What is left is mostly waking up.** Four nodes exchange 1,450 messages a second whatever the rate, and each wakes three threads whose caches are cold. That and the syncs take about half a core in all.

**An idle node gained little.** Three nodes with the example windows, from 110 s to 130 s on the busy machine, took 3.8% of a core each before and 3.6 after, besides 1.3 for the compilers. The controller has 1.1 of that, and the logs 0.8.
The bytes on the network and the cost of `emit` were not worked on.

| Tried or weighed | |
|---|---|
| Padding each write to whole blocks | A write and sync of 500 KB took 279 and 317 µs against 387 and 406. That is 16 ns an event, and files would end in zeros |
| That, over a reused file | 248 and 262 µs. A sync of 1.5 KB still takes 135 to 207, so only fewer syncs would matter |
| One thread for all of a small node's logs and links | On paper, 100 to 200 ns. But it would need a whole core at 2M events/s after a failover, and a feed's turn would delay every commit |
| Gathering verdicts for 15 ms before their sync | On paper, 20 ns, and every alert would wait |
| One `arraycopy` of at least 64 bytes for each row | No faster than the branch that it removed |

## Not done

| | |
|---|---|
| Frames that need no reading first | Built later: [tentative frames](tentative-frames.md) |
| A frame every 600 ms | On paper, 120 ns for 0.1 s of p99, of which the target leaves 0.18 |
| A cold start | At 1M events/s, alerts were up to 1.3 to 3.6 s late in the first 10 s, before and after alike. More compiler threads and the parallel collector were not tried |
| `RecentTags` | In the load, which takes a tag after every event, `remember` is 124 ns an event and `find` 86, of 5,000. They touch three cold lines and one. Nothing was changed |
| Fewer packets between many machines | By arithmetic, a lane's 12,000 packets a second on 64 machines were its 7 to 17 MB at an MTU of 1,500, so only fewer bytes would help |
