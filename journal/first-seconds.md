# The first seconds after a stall

## The problem

After a pause of 10 s at 2M events/s from 40,000 sources, the slowest range did not move for 4 to 6 s. The first 2 s cost lanes 5 cores and the load 18, and almost nothing was accepted.
After one of 300 s, nothing was judged for 25 s.

Temporary probes logged each lane's frontier at every tick, the source that held it, every connection by kind, and each emitter's frames and readings. Most runs had four nodes of two cores, and 12,000 sources at 500,000 events/s.
The load had four cores and filled them. Open files were cut, so that 40% of the sources had no standby connection. **Each figure is one run,** and those in the table for a pause of 10 s had [the short wait](#the-wait-for-newcomers), which saved 2 s. Every verdict was right, but for the run of 300 s, whose buffers overflowed.

## The changes

| Change | Its own effect |
|---|---|
| A lane that was stopped lets in one block, and not 10 s more ([N6200](bugs/N6200-a-stopped-lane-lets-its-whole-backlog-in.md)) | By reading, the first block could be 12.5 s. It is 3.5 s, which it also was in the one run before the change |
| [A source whose two nodes are silent asks nobody](#calls-to-a-stalled-cluster) at first | Calls for the directory after 10 s: 6,900 from 20,000 sources before, and 18 from 12,000 after |
| A lane in a backlog [waits for late sources](bugs/N8002-sources-are-overdue-as-they-return.md) | No source was overdue after pauses of 40 and 300 s, so no type lagged |
| [Questions to a node that is unsure of the time](bugs/N8001-a-storm-of-questions-for-the-time.md) are paced | Under 15 a source after 60 s in the simulator, against 172 |
| A long backlog [waits for the nodes' clocks](bugs/N8000-a-long-stall-doubles-the-bounds.md) | Late bounds had been 805 ms after 300 s. Now a stall of 8 minutes makes no gap |
| [A source reads the clock when its credit needs that](bugs/N8003-rounds-of-credit-wait-for-readings.md), and not at its next tick | Lanes were level after 5.0 s, against 6.3, with the first of its three fixes and a change to their rounds |
| A source leaves out a frame that would only repeat that it is out of credit | Half as many frames while it waits, in `WaitingForCreditTest`. Lanes of 0.4.0 still get them all, since their rounds wait for those frames |
| [A killed node no longer stops a sender](bugs/N7001-a-kill-takes-longer-than-in-0.3.0.md) | See there |
| [The wait after every node was down](#after-every-node-was-down) runs while known sources return | 7 of its 38 s had gone to that |

With the final code, and the full wait, lanes were level 6.7 s after a pause of 10 s, and the load's cores were full from 3.3 s on. There were 3,700 connections, of which 20 were for the directory.
No run before the changes had that load, so **no gain in time is shown for the short pause.** The one with 20,000 sources took 7.0 s, and made 17,700 connections.

## The wait for newcomers

**It is still 3 s.** A shorter one was built, gave a false violation on real processes, and is [a patch](first-seconds/short-wait.patch).

A source that is born in an outage has reached no lane, so only a wait keeps it from being late. I took the 3 s to be for calls that are refused or lost, which are repeated ever less often.
A stall loses no call: the newcomer's question waits in the kernel's queue. So the patch ends the wait 0.8 s after all of this holds:

| Condition | Evidence |
|---|---|
| The lane's own process stood still, and its machine could be reached | The time between its ticks, and the kernel's stamp on a frame that came in the middle |
| No node has dropped a call or restarted, and every node's queue is empty | The listener's own counts |
| Every node knows the time to 15 ms | An agent brings a new emitter only once it has a good reading |

Frontiers then moved 1.3 s after a pause of 10 s, against 3.3, and the simulator found no fault in it.

**Why it lost.** Three real nodes on two crowded cores were paused four times for 10 s. In each pause a new agent started, with a Python emitter that settled a hold.
The first time, the cold agent needed 2.6 s from the nodes' return to its first batch. The wait had ended after 1.8 s, so the event was late, and the hold was a violation until that was withdrawn.
The 3 s also cover a newcomer's own slowness, and no evidence from the nodes bounds that. `BornInAStallTest` now has such a source.

What might be sound is to shorten the wait only if no stranger called in the stall at all. Known sources' questions would have to be told from newcomers', also behind TLS. And a large fleet has a newcomer in nearly every stall, so mostly the benchmark would gain.

| Option | Why not |
|---|---|
| Hold only the rules' types, and take the backlog in meanwhile | All that is logged in the wait precedes the first frontier, so shards would get it as one block |
| End the wait when all known sources are back | They prove nothing about a source that is not known |
| Have new emitters call more often, and always wait 1 s | Emitters of 0.4.0 and HTTP clients would lose their cover, and a lane cannot tell them apart |
| Let each lane go by its own node's queue | Lateness is decided by the lane that the newcomer picks, which may not be on the node that it waited at |

## Calls to a stalled cluster

There were two kinds. A source with no standby connection calls the backup at its first doubt. That stays: it cannot tell a stall from a dead primary, and a failover would wait for the call.
It now gives the call up if that still queues when the primary acknowledges again, which spares a TLS handshake. With enough open files there are no such calls.

The others asked for the directory, every source at least once. But a lane moves only by the word of one of its two nodes. With both silent, a third node helps only a source that is cut off from just those two.
So a crowded lane's source sits out 0.4 to 0.6 of the source wait, and at most 18 s. That also keeps the queue of 4,096 from overflowing, where a newcomer's call would be lost.

**The cost.** A source that is cut off from both nodes takes up to 20 s to find a detour, and not 5. My first version waited 12 to 24 s whatever the source wait, and a model that read it showed a gap at `--source-wait 15s`.
So `Cadence` now states that wait. It rides in the period's last three digits, since old emitters refuse a new message or field. `CutOffFromAPairTest` is that model's test.

The last 1,300 calls came after the stall, from sources whose backup had answered a moment before their primary.

| Option | Why not |
|---|---|
| One source of each host asks for all | It would flatter the benchmark, whose sources share a host, and help no fleet |
| TCP's keep-alive tells a stalled process from a cut link | It runs only while nothing is unacknowledged, and a proxy answers it too |
| A node skips queued calls that were given up | Built, and taken back: its test passed without it. Such a call never reaches a lane anyway |

## After every node was down

Rules wait `--source-wait` once. **That stays.** A site that loses power may bring its applications' network back after the cluster, and `OutagesTest` has such a source. Ending the wait when all known sources are back would blame it.

With three nodes and 1,500 sources on two cores, lanes served 11 s after the nodes were started, and rules went on after 48.7 s. Seven of those seconds did not count, since sources were connecting.
They count now, and the wait only may not end while a crowd still queues. In `OutagesTest`, 15 s of returning sources add nothing. It was not timed again on real nodes.

The scout reported nothing in that wait, and rightly: an unknown source could send any type, and so change any of these rules' failures.

## Clock bounds

An event in a stall of length T has bounds that add up to T/800. None of these narrows that soundly:

| Option | Why not |
|---|---|
| Intersect the readings before and after, which halves the mean width | A clock that ran fast and then stopped gives the same two readings. It is done only where under 20 ms could hide |
| Use the rate that was measured before the stall | A time daemon may change it at any moment, within the allowance |
| Take readings in the stall, from the kernel's stamps | The node's own clock may have drifted as much while the frame waited |

What could go was the excess. After 10 s the widest late bound is about 40 ms, where drift explains 13. The nodes' own error is 13 ms of that, and a reading may be 20 ms slow before it is retried.

## What stands in the way

- **The nodes take 8 s to agree on the time after 300 s,** and lanes stand still meanwhile. The controller elects a leader at every stall, in 0.55 s. After 80 s or more the others' probes are too loose to bear out its leap, so it waits 3 s. Then its error halves each second.
  If every node's clock were measured to be near the leader's, that distance could replace the error at once. That might save 5 s. It was not built, since the fading error also covers what the leader has gained on the median.
- **The 3 s for newcomers.** Only the first block is taken in meanwhile.
- **After a stall of over 12 s,** sources do call, and a node wakes to a full queue.
- **The compiler** took 3.6 CPU-s in the first 3 s, as much as the lanes, before the rehearsal had a stall in it.

## Wrong guesses

- That a short wait alone was a gain. After 60 s it ended before any source had a reading, and the frontier leapt to the present. An old test of the lane's load caught that.
- That every newcomer calls as soon as it is answered. The simulator's do, and I shared the short wait on its word, an hour before I tried a real one.
- That a twentieth of the backlog was a harmless patience. Other rules then waited over 10 s for a dead source, and the test of that failed. It is a thirtieth.
- That a kill was slow for the reading of heads. That takes 30 to 200 ms.
