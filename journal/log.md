# The log: two copies, and a controller that only seals

## The problem

Every event is synced on two nodes before it is acknowledged, at about 100 MB/s a copy, and
accepting must resume within 2 s of losing a node. A node may also return with an old disk and not
know it.

## Options

Three prototypes were measured before this code was written, at 25 MB/s in entries of 256 KiB, with
one core a process. The first two had no recovery code, and none is kept here.

| | Two copies in plain files | MicroRaft 0.9 | Ratis 3.3 |
|---|---|---|---|
| CPU, ns for a 50-byte event, all processes | 310 to 340 | 700 to 750 | 1,150 to 1,300 |
| A lightly loaded log, % of a core | 5 | 11 | 17 to 21 |
| A member returns with an old or empty disk | (no recovery) | Lost a committed entry | Lost a committed entry |

Raft for each lane also needs three copies where two are promised. So the log is a primary and a
backup that both sync every entry, and consensus is used once for each failover, to agree on where a
segment ends. The price is that either copy's trouble stops commits until a failover, where Raft
would hide a slow follower. Most of what follows is about making that failover quick, and rare.

## Decisions inside it

**The tail goes into the next segment.** A backup holds entries that the primary may have committed
without saying so. They must be kept, and must be on two disks before they count. Copying them to a
third holder of the old segment needs a notion of partial holders in the map. Instead the old segment
is sealed at the last entry *known* to be committed, and the new pair syncs a head and that tail
before the controller is asked. Every segment is then whole on its holders, and the open one can be
replayed alone.

**No boot IDs, and no fence on disk.** The first plan recorded each holder's boot ID in the map, to
tell whether it had restarted. But a copy takes part in a segment only if this process prepared it,
and a `Prepare` is sent once. So not remembering it *is* having restarted, and is a fence as well.
The one segment that nobody prepares is a log's first, so that one is never written to.

**The log picks its own pair.** Asking the controller for a spare and then for the seal is two
commits, on the path where the controller's leader may just have died. The map names spares in
advance, the survivor probes their disks, and one compare-and-set does the rest.

**One loop for all repair.** Rebuilding a lost copy, catching up an old disk, mending a flipped bit
and scrubbing are all "read this range, and fetch what cannot be read". Records have the same size
on every copy, so they are mended in place, and two copies that are damaged in different places mend
each other.

**Each record says how far the log was committed.** Without that, a flipped bit in the middle of a
file looks like a torn end, and the copy would report itself short.

**Calm copies speak every other tick.** An idle node's cost is its wake-ups, so heartbeats go every 200 ms, at the same
moment for all logs of a machine. Suspicion still comes 0.8 s after the last word, so an idle log tolerates 100 ms less of a
stall than it did. A busy one speaks with every entry.

## What was wrong at first

| Guess | What showed it wrong | Now |
|---|---|---|
| Counting ticks and not time is enough to avoid needless failovers | It protects a watcher that stalls, and not a peer that does. On six 4-core machines at 2M events/s, TLS handshakes starved the lanes' threads. Each failover made 3,300 sources connect again, and there were over 25 in a minute | The peer's agent is asked too, and each change of pair doubles the patience |
| A slow disk can be judged by how far a copy lags | A busy thread lags too: three false moves in one cold start | Each copy times its own syncs |
| A fence may as well end the owner's term | Half of all failovers lose only the backup, and each dropped every connection of the lane | The primary pauses and resumes |
| A node that is in the map cannot be about to delete its files | It can hear late of a release that is already undone. One seed in 20,000 of `LogFaultsTest` | Probes and prepares carry a count of releases |
| What the auditor can read is on the disk | After a kill it may be in the page cache alone. One seed in 2,000, once the simulator looked | It syncs before it reports a copy |
| A restarted copy that has heard its partner is no longer waiting | The partner was longer, and then died for good. Nothing told the operator. One seed in 10,000 | It waits again after a second of silence |

## Failover on real processes

`journal/log/failover FOLDER PORT 300000` pauses and then kills each of four local nodes, 13 s
apart, and reports the longest wait for an acknowledgement among sixteen sources.

| Run | Pauses, ms | Kills, ms |
|---|---|---|
| The first version, with the 32-core machine's load rising from 30 to 75 | 1,271, 1,207, 1,342, 1,087 | 1,116, 1,098, 6,537, 2,271 |
| With the changes above, at a load of 55 to 70 | 12,326, 4,053, 1,248, 1,313 | 1,273, 1,212, 1,199, 6,732 |

Neither run raised a false alert or missed one. During the second run's first two pauses, other work
filled the machine's disk, and emitters overflowed. In the long waits after kills, the logs had moved
in about 0.8 s and sources were accepted again within 1.5 s. The waits began some 4 s after the kill,
which is when a lane pushes back for a shard that has stopped. The likely cause, not confirmed, is that
13 s is too short for these to be single faults: the dead copy's twin had itself just restarted.

## One write for the entries that share a sync

Seed 9403113 found verdicts that had not arrived 6 s after its faults ended. The verdict log had failed over onto a slow disk and appended 123 small
entries, each in a write of its own, which took 7 s there. It had changed its pair three times in a minute, so it would have waited 9.6 s before leaving
that disk. Nothing was lost. Small entries are now gathered until the next sync or read, and written together. That changes every seed's course, so the
seed's passing proves little, and `VerdictLogTest.manySmallBatchesCostASlowDiskNoMoreThanAFewSyncs` holds the case.
