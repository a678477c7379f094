# Failover and throughput on 64 machines

## The question

At 8f41992a, 64 one-core machines fell 12 to 23 s behind at 1.28M events/s, since packets used up the machines. Losing a lane's primary held every alert for 8 s.
Processes on one machine cannot show either, since loopback costs little and a dead process resets its connections at once.
With [standby connections](standby-connections.md), the [sieve](sieve.md) and [fewer packets for each source](node-cost.md): does that rate keep up, and does such a loss cost under 3 s?

## Method

Commit 1bae7156, on 64 virtual machines of one core and 4 GiB, with TLS. Sixteen more ran `bench --profile no-total`, with a sender for each source. The network is tunnelled, which takes
each machine's own core, and processors differ by up to twofold. The tunnels' CPU is not in the figures. Each row is one run.

## Results

| Load | Result |
|---|---|
| 1.28M/s from 12,800 sources, to start in 33 s | It never started. A load machine needed about 55 to 95 s to connect its 800 sources, and the first, which also polls `status`, 175 s |
| The same, to start in 125 s | Void, and stopped after a minute with no verdict checked. The first load machine missed the start, and the other 15 had no idle time. Alerts were about 20 s late, and lanes applied backpressure. The one primary that was looked at was 48% idle. Four healthy nodes were called [slow](slow-nodes.md), two of them by a fault that has since been fixed |
| 512,000/s from 5,120 sources, for 110 s after 50, with two faults | All 15,150 verdicts were right, and none inconclusive. p99 was 2.76 s, at 16.9 CPU-s per million, with 14 moves. The busiest node had 1.54 times the mean |

| The worst alert at 512,000/s | 8f41992a, with shared senders | Now |
|---|---|---|
| From a cold start | 8.5 s | 6.0 s |
| With no fault, in each 5 s | p99 about 0.85 s | 0.9 to 2.3 s |
| A lane's primary loses power | 8.5 s | 3.8 s, and accepting again within 2.8 s |
| One is paused | 8.0 s | 3.0 s |

**So failover takes under half as long, but misses 3 s, and calm stretches are worse than they were.** The cause of that was not traced. The load's machines were about 85% busy and up to 1.3 s late, which
counts as latency, and the median clock error was 7.6 ms where it had been 2.

## Again, with enough cores for the load

Commit 7d39550d, on the same kind of servers. The sixteen load machines now had three cores each, and were under a third busy. The load was 1.28M events/s from 12,800 sources.

| Run | Result |
|---|---|
| From a cold start | Void, since the first load machine missed the start. Under the other fifteen, alerts were up to 17 s late, and came within 2 s only after 95 s. Their verdicts were right |
| On the same nodes, now warm, for 140 s after 40 | All 16,979 verdicts were right, and none inconclusive. 7.0 CPU-s per million, 28 moves, and p99 3.3 s with both faults in it. The busiest node had 1.6 times the mean |

| In the warm run | Worst alert | Accepting again within |
|---|---|---|
| With no fault, in each 5 s | 1.0 to 1.3 s | |
| A lane's primary loses power | 3.7 s | 2.1 s |
| One is paused | 4.1 s | 2.4 s |
| Moves that followed the power loss | 3.3 s | 0.7 s |

**So 1.28M/s keeps up, and the poor calm stretches above came with the busy load machines.** Failover still misses 3 s, and a cold start is slow.

The first load machine was not slow to connect, as we had thought. It was idle, most likely in `rules apply`, which it alone calls before it connects, while the others' sources were connecting.
Apply the rules before the load connects. The three nodes that every source called first had no idle CPU in the cold start, so give sources a name that has many nodes' addresses.

## Again: a cold start, and failovers within 3 s

Nodes now [rehearse](rehearsal.md), keep a failover's [links warm](warm-links.md), and voters do no other work. Does a cold start at 1.28M events/s keep within 2 s, and does the loss of a lane's primary delay no alert by 3 s?
One machine cannot tell: 64 nodes on 32 cores starve each other, and only real links go cold.
