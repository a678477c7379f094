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
counts as latency, and the median clock error was 7.6 ms where it had been 2. **Whether 1.28M/s keeps up is still open.** It needs at least 40 load machines.
