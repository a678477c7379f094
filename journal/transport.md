# Transport and threads

[What a node costs](node-cost.md) and [direct writes](direct-writes.md) came later, and overrule some of this.

## The problem

Tallyfin's 40,000 sources send about 160,000 frames a second, most of them a bare promise. A frame's bytes cost
almost nothing. Its wake-up, its system calls and its cache misses cost 10 µs or more. The same node must also
compute for long stretches in its shards, write checkpoints, and still answer a heartbeat or sync a log entry
within milliseconds.

All figures here come from one 32-core virtual machine that other work kept at a load of 25 to 50. They are single
runs, good for ranking options and no more. CPU is the scheduler's time for each thread, over three nodes.

## Threads

| Work | Thread | Why |
|---|---|---|
| Agent, controller, control links | One loop | Votes and heartbeats wait for nothing else |
| A log, its lane, and the lane's emitters | One loop each | A frame goes from socket to lane with no queue |
| Log and bulk links | A loop for each four cores | A feed's long turn delays no replication |
| A shard | Its own thread, at nice 8 | The kernel shares cores evenly, and preempts for a loop at once |
| Accepting, HTTP | One loop, and a virtual thread for each request | A route can block, and stays a few lines |
| Clients' TLS handshakes | Up to eight loops, at nice 8 | See [TLS](#tls) |
| A file | A pooled thread while it has work | A stuck checkpoint holds up no log |

I did not build a pool of one thread a core for shards. It would save context switches, but a shard would then
have to yield often enough for its neighbours, and a read of cold rows would block them. Java's thread priorities do
nothing on Linux, so a shard's thread calls `nice` itself.

Two nodes have up to three connections each way: control, log and bulk. The kind follows from the two actors, so
order between actors holds. A link gives up after 3 s without a TCP acknowledgement. Otherwise the kernel's
back-off would decide how soon a healed partition is noticed.

## Reading small frames

`bench --rate 100000 --sources 12000`, three lanes. The figure is the cores used by the log loops, which includes
the lanes' and feeds' own work.

| Path | A loop visits its sockets | Cores |
|---|---|---|
| Netty's channel and pipeline | On every frame | 0.83 |
| Netty's channel and pipeline | Every 3 ms | 0.67 |
| Straight from epoll | On every frame | 0.69 |
| Straight from epoll | Every 3 ms | 0.59 |
| Straight from epoll | Every 10 ms | 0.54 |

Both ideas stayed. A loop that gets over 1,000 frames a second visits its sockets every 10 ms. A longer pause gains
little, and it widens the round trips by which emitters set their clocks. Alert p99 was 510 to 550 ms in every row.
The pipeline is still in the product, as `PipelineEmitter`, for systems without epoll or BoringSSL.

**My wrong guess** was that the system calls were the whole cost. In the profile, Netty's own code between epoll and
the lane took more than `recv` did. It does little, but it touches over a dozen objects for each connection, and
with thousands of connections each one is cold.

**A failure:** I first gave the channels an allocator that returned one shared buffer. The profile showed that the
epoll transport wraps the allocator and never called that method. It had saved nothing, and added one more object.

What is left is mostly the kernel: `recv`, epoll, and sending one acknowledgement a second to each source. Only
fewer frames would cut that. I did not try io_uring.

## The budget

`bench --rate 400000 --sources 8000`, which is 50 events a second for each source, on 8 reserved cores shared with the
load. Nanoseconds for an event in all three nodes, from 20 s of a CPU profile. One run each; the shards' time, which these
changes do not touch, moved by 5% between runs. The floors are estimates, from the system calls that cannot be avoided.

| Stage | Before | After | With TLS | Floor | The floor is |
|---|---|---|---|---|---|
| Finding and reading frames | 313 | 185 | 308 | 90 | Two reads a second for each source, at 2 µs |
| Acknowledging | 190 | 189 | 218 | 180 | One send a second for each source. On loopback that includes waking the emitter |
| Checking events, and writing entries | 127 | 96 | 109 | 40 | One pass over 50 bytes |
| The log's messages and checksums | 70 | 46 | 55 | 15 | |
| Disk threads, with checkpoints | 246 | 168 | 181 | 100 | Writing and syncing 100 bytes |
| Links between nodes, with the feeds' batches | 266 | 221 | 315 | 80 | The kernel's two copies of 250 bytes |
| All of these | 1,212 | 905 | 1,186 | 505 | |
| Routing, for comparison | 245 | 207 | 210 | | |
| Alert p50 and p99, ms | 457, 520 | 661, 765 | 663, 745 | | |

The TLS disk figure is from the run before, since a checkpoint fell into this one's window. The load's own CPU fell from
2.6 to 2.1 s per million events, and the servers' from 5.4 to 5.0.

On an idle machine of 32 cores, with three alternating runs of 20 s, the servers' gain was lost in the noise: 8.5, 8.4 and
8.0 s per million before, and 7.4, 8.2 and 8.3 after. The load's was not: 3.5 to 3.8 before, and 2.9 to 3.3 after. So the
profile's 300 ns is the best evidence there is, and the 200 ms of latency buys mostly frames, which cost more on a real
network and with TLS. What changed:

- **A lane of 200 sources asks for a frame every 500 ms.** That is all of the added latency.
- **A lane writes an entry every 100 ms, 40 ms before its feed's tick.** It wrote every 50 ms, and half of those entries
  only waited for the feed.
- **Routine acknowledgements wait for the tick.** A lane with under 480 sources counted as quiet, and gave each of them an
  entry, with two syncs, of its own. A frame now says whether anything waits for its answer.
- **A busy loop visits its sockets every 10 ms,** and TLS connections left the pipeline too (see [TLS](#tls)).

| Not kept | Why |
|---|---|
| Frames aligned in cluster time, read in one sweep | On paper. It improves the median and not the p99: the oldest event of a sweep is still a whole period old, and then waits for half a second of work to be done at once. Spread frames give the same p99 without the bursts |
| A frame every 750 ms or 1 s | On paper. p99 would pass 1 s, for about 1% of the server's CPU |
| An acknowledgement every 2 s | On paper. It would save 90 ns, the largest piece left, but it is how a source notices a paused node, and failover would take 2.5 s |
| A standby connection to the backup, which could push the news | On paper. It doubles the open files, of which a process has 20,000 |
| Edge-triggered epoll | Built, and [taken later](node-cost.md). At 25 events a second for each source, epoll fell from 134 and 130 ns to 86 and 105, and nothing showed in the whole. It still lacks handling for an end of input that shares an edge with data, and for the limit on reads |
| Hand-written codecs for the log's messages | CBOR was 8% of a node at 100,000 events a second, but a quarter of that was first touches of the heap, and the rest is spread over many messages |

**My wrong guess** was that halving the frames would halve the reading. The first try saved a sixth, because a timer that
watches for overdue answers also sent whatever was waiting, which made three frames a second. I had also expected frames to
be the largest cost. An acknowledgement costs 9 µs here, and reading a frame under 4.

## TLS

A lane that fails over brings thousands of handshakes at once. On real machines the JDK's TLS stalled a lane for
2.6 s warm and 6 s cold. [`Handshakes.java`](transport/Handshakes.java) opens 3,000 connections three times against
a fresh node, without resumption. The figure is the node's whole CPU for each, with its compiler.

| | First 3,000 | Second | Third |
|---|---|---|---|
| JDK | 5.8 ms | 2.6 ms | 2.4 ms |
| BoringSSL | 2.0 ms | 1.3 ms | 0.8 ms |

Nodes use BoringSSL, and derive the keys of session tickets from the cluster's key, so a ticket from one node works
on any other. Records matter less than handshakes: even with the JDK's TLS, 300,000 events a second from 10,000
sources took 3.6 cores against 3.1 in plain text. With BoringSSL the workload of the first table takes 0.74 cores
in the log loops. Taking TLS connections out of the pipeline too, after their handshake, cut their reading and
acknowledging from 410 ns an event to 338, outside the kernel's `recv` and epoll. What is left is BoringSSL's own cold state.

**A failure:** I had kept handshakes off the lanes' threads, and thought that enough. On four-core machines with
40,000 sources they still took the cores at equal priority. Logs looked dead, lanes failed over, and each failover
brought more handshakes. Clients' handshakes now wait in line on low-priority threads. A peer announces itself
before TLS and skips the line, or a new backup's link would wait behind the very storm that it should end.

## The collector

Rows are off the heap, so the heap holds batches that live for a second or so. `bench --rate 400000 --sources 500`
for 60 s, on three nodes with 16 GiB each, two options at a time:

| Collector | Pauses in all | Longest | Resident memory a node |
|---|---|---|---|
| Serial, default sizes | 4.2 s | 78 ms | 2.0 to 2.5 GiB |
| Serial, young 384 MiB | 3.1 s | 207 ms | 1.5 to 1.8 GiB |
| Parallel, young 384 MiB | 2.8 s | 139 ms | 1.7 to 1.9 GiB |
| G1 | 1.2 s | 102 ms | 1.8 to 1.9 GiB |

I began with Serial, expecting G1's barriers and threads to cost more than they saved. They do not show: the engine
writes few references. On three one-core nodes with 2 GiB at 100,000 events a second, G1 took 1.10 cores and a tuned
Serial 1.14. Serial also needs its young size computed for each node, and lets dead batches fill the old generation
before it collects. So every node runs G1, with one set of options.

## Disk

An actor never enters the file system, since even creating a file can wait for another file's flush. Names and
sizes come from an index in memory. Syncs that queue behind a running one share the next. A long write is flushed
every 8 MiB, so that a checkpoint never fills the device's queue ahead of a log's sync. That size is reasoned, not
measured.

## Followers of verdicts

A long poll for each verdict was simple, and at 100 alerts a second it took 6% of a lightly loaded node's profile. A
follower that has caught up now gets at most one answer in 40 ms. I kept pages over a stream, because a page with a
cursor makes completeness and reconnection the same three lines in every client.
