# Sources that wait at the backup

## The problem

The log failed over in a second, and alerts came 8 to 13 s late. The rest was sources: each asked the directory, which is a handshake, then dialled the new
primary, which is another, and gave up on both when the nodes were busy with everybody else's. It showed only once [sources had a sender each](separate-senders.md).

## Options

| Option | |
|---|---|
| Cheaper handshakes, by resuming TLS sessions | Still a storm, on the node that has just taken on more work |
| Fewer questions, and more patience with a busy node | Kept, for sources that have no standby. It shortens the storm and does not remove it |
| **An idle connection to the backup, made at leisure** | Kept. It costs a file descriptor for each source on a second node, and a frame each way every 25 s |

The primary names its backup to 500 connections a second. The backup parks them, and when it takes over it sends each the directory. A source that is parked
does not ask the directory for 3.5 s.

**Open files.** 40,000 sources on four nodes would need 20,000 sockets on each, and more after a loss. So a parked connection is the first to be closed when a node needs room, and
its source tries again after 5 s, then four times as long. Scaled down, with 2,900 sources and 2,000 files a node, about 60% were parked, and no verdict was wrong after a kill. The
worst alert was 7.9 s and 11.9 s late in two runs. In the second, one node inherited all of the dead one's lanes and turned sources away for 11 s: `Heirs` spreads backups only for lanes of 1,000
connections, whatever a node's limit is.

**Local ports.** With all on one machine, 40,000 sources then took over 100 s to start, and not 25. The first guess was the limit of open files, but stack samples showed senders in `bind`.
Standbys take each node past the 14,000 ports that `connect` finds quickly, and the remedy for that, binding first, uses a port up for every node. A process with over 500 sockets now binds those to
a loopback node to one of 250 loopback addresses. On four crowded cores the load then began after about 60 s, where it had not after 100. One host that loads remote nodes with so many sources would still run short.

## What else was in the way

| Change | Gain |
|---|---|
| The backup applies entries as they commit | It has no log to replay when it takes over. Not timed alone |
| A refused link counts as proof that the process is gone | A kill is noticed after 358 ms, not 753. A silent node still gets 0.7 s, since a shorter wait fails over on pauses |
| Handshakes run at normal priority, for at most half of the time | At the lowest priority a busy node did none. The half is a guess |
| A planned move makes the new primary the backup first, and waits until 99% are parked | See [planned stops](planned-stops.md) |

## Figures

Four nodes with TLS, 3,000 sources and 40,000 events/s, all on four cores of a busy machine. One run each.

| The busiest primary | Worst alert before | After | Connections made before | After |
|---|---|---|---|---|
| Is killed | 13.2 s | 2.0 s | 10,277 | about 1,440, all of them new standbys |
| Is stopped | 7.7 s | 2.1 s | 14,441 | the same |

## When there is no room for all

A kill with 40,000 sources on four nodes left 8.3 s without accepting, and a p99 of 12.6 s. Scaled down to 6,000 sources and 4,000 files a node, a quarter of the sources have no standby. About 450 of them lose
their primary in a kill, yet 8,200 connections were made.

| Cause | Change |
|---|---|
| Such a source asked the directory, on a new connection each second, and dialled only once the failover was over | Every source is told the backup's address, and calls it at the first doubt. Its one handshake overlaps the log's own detection |
| Each new connection closed a standby of every lane, also of those that were failing over. Their sources then joined the crowd | A lane at which standbys are arriving gives way last |
| Sources were invited to a full backup, were refused after the handshake, and tried again | The backup tells the primary its room, and invitations stay within it. None goes out for 3 s after a failover |
| `Heirs` assumed 20,000 files, and ignored smaller lanes | Each node states its limit |
| Under overload every answer is late, so every source kept asking the directory | A source waits twice as long as its slowest recent answer. Forgetting a quarter of that at each answer was too fast, since late answers come in bunches. It is an eighth |

The first four were timed only together, at 20,000 events/s without TLS, on four shared cores, one run each.

| | Connections in the 18 s after a kill | Longest wait for acceptance | Worst alert |
|---|---|---|---|
| Before | 8,197 | 1.0 s | 2.6 s |
| After | 461 | 0.8 s | 1.75 s |

With TLS and more cores, a pause then gave 2.2 s and a kill 1.3 s. The small run has the storm, but not the 8 s. With 3,000 files it had 11 s, but there the three survivors cannot hold the sources at all.

**A wrong guess.** Without credentials an emitter reads `/proc/net/tcp` for each connection, and that took 8 ms in a test. With thousands of sockets open it takes 70 µs, since the kernel's walk ends at the first one.
