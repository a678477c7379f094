# Kafka, Python and Node: one relay, and no state in it

## The problem

Only Java services got the promises without writing protocol code. A Kafka bridge written from the emitter's page lost 5 of 15
violations in a clean restart of 5 s. Closing an emitter tells the cluster not to wait, so the events of those seconds were late. An
unclean restart is worse: offsets are committed in Kafka and events in the cluster, and a crash between the two counts records twice or
not at all.

Python and Node had the same need in another form. Numbering, promises, clock readings, failover and adoption are most of the
Java emitter, and would have had to be written three times.

## Options for Kafka

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| An emitter for each partition, with offsets committed after a flush | The two commits are not atomic. A killed bridge's spool is adopted and closed, so nobody waits for its successor |
| Numbered posts, with (offset, number) kept in the group's metadata | A replay must give the same records, which compaction does not promise |
| Numbered posts with offsets as numbers, and filler for markers and aborted records | Exact, but a partition is then one source. Two producers in it would never race, and one that is overtaken would be accused |
| **The lane keeps the offset, and takes a batch only if it starts there** | Chosen |

The partition is a source that has only promises and a position. The events belong to their own sources, which are opened and closed
inside the same log entry. A retry, a restart and a member that has not yet heard of a rebalance all get one answer: the position.
No stored format changed, since the position is the source's sequence number.

Nodes decode the records. That way the command needs no right to read the rules, and a change of rules needs no restart. The price is CPU on
the nodes, as for any post.

Promises come from the partition's end and not from its records, since an idle partition has none. The end that a transactional consumer
sees stops at an open transaction, so a reader would look finished while records were pending. The command asks for the high watermark instead.

## Options for Python and Node

| Option | Why not |
|---|---|
| Each client posts with its own times | A killed process loses its buffer and leaves a silent source. A paused event loop holds rules up. Failover and clock bounds in each language |
| A socket to the agent, which has a Java emitter for each client | A client needs a buffer and a thread for when the socket is full or gone. If the agent dies, its spools are adopted and closed while the clients go on |
| Clients write the Java emitter's spool | Node cannot map a file without a native module |
| **Clients append lines to a file, which the agent relays like a partition** | Chosen |

The position is then a byte offset, and the agent is as stateless as the Kafka command. A client is about 350 lines with no thread. It pays
a system call for each event, which is why it costs microseconds where Java's costs 140 ns.

A client cannot ask for a tag without waiting, so it stamps events itself from an offset that the agent publishes, and signs its own tags. The
agent trusts none of those stamps: it bounds each by the monotonic time beside it. Death is told by a Unix socket, since a process ID means
nothing across containers and Node has no file locks. Drops are written in place in a file of 16 bytes, so they are on record even when the disk is
full and the process is then killed.

## What went wrong

- A source's identity was first made from its topic and its name. One producer in three partitions then shared one numbering, and
  the test's counters reported false violations at once. The partition is now part of it.
- Partitions first started at their own ends, some milliseconds apart. With `--fresh`, a hold could have been read and its capture passed
  over. They now start at one time.
- I took it that every answer names the other nodes, and only pages of verdicts did. An agent that knew one node waited for it: when it was paused for 5 s, alerts
  were up to 5.5 s late. The answer about the time now names them too.
- A healthy partition is always a delay behind, and `status` called it overdue.

## Figures

[Kafka](kafka-formats.md#speed-of-the-feed) and [Python and Node](without-an-agent.md#speed-with-an-agent) have them. One more run was by hand, at 20,000 records a second for
40 s, with a node paused for 6 s, the command killed, and the broker paused for 4 s. It gave the 400 planted violations and nothing else.
