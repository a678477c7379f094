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

Commit 618d1394, with TLS, and eight machines of four cores for the load: `bench --rate 1280000 --sources 12800 --profile no-total --warmup 0 --seconds 180`. A lane's primary lost power at 60 s, one was paused for 10 s at 105 s,
and one was cut off for 12 s at 145 s. The load was not given those three addresses to start from. Each column is one run, on the same machines, from new processes that had rehearsed for 40 to 48 s.

| Worst alert | As built: 32 lanes, 32 shards | [Backups on nodes of their own](sixty-four-machines/backups-on-own-nodes.patch): 18 lanes, 20 shards |
|---|---|---|
| From the cold start | 11.3 s, and within 2 s after 40 s | 14.2 s, and never under 4 s |
| Calm, in each 5 s | 1.0 to 1.5 s | |
| Power loss | 4.1 s, and 8.5 s ten seconds later | 5.4 s |
| Pause | 5.1 s | No alert for 40 s, and then 58 s |
| Cut off | 5.3 s | The same stretch |
| The paused node gets its lane back | 4.9 s | |
| Verdicts | All 17,241 right, none inconclusive | None false or missing. But emitters dropped 360,546 events, and 365,267 verdicts were inconclusive |

**Both aims are missed, and failover is slower than the 3.7 and 4.1 s above,** which were measured on warm nodes and other machines. The cold start had been 17 s late, and had taken 95 s to recover. The first run took 9.4 CPU-s per million, and made 18 moves.

| Seen | |
|---|---|
| No range was cut in the first run | So at this size the hot range is not what makes a cold start slow |
| The busiest nodes' compilers still took 10 to 25% of the core, for 25 s | On one core the rehearsal nearly always ran to its limit, with the compilers unfinished. It also has three peers, not sixty |
| A machine with no idle time showed 15 to 30% of steal, and most idle ones little | One of these cores seems to give about 0.7 |
| A primary takes about half of its machine, of which its process has 15 to 20% | The rest is the kernel and the tunnel. `Shedder` and `Sizing` see none of that |
| The 64 copies lay on 26 nodes, which also held most backups | The heir that we looked at had three copies, and no idle time for at least 10 s |
| In the second run, each heir had been 90% idle, and had none left 10 s later | An empty machine is not enough for 71,000 events/s, a backlog and the compiler together |
| There, a primary that was only busy was called slow, and one lane moved four times in 18 s | Each move makes a backlog for the next node. That loop is the likely start of the collapse, which was not traced |

**What to try next.** Lanes must be small enough that an heir can take one and its backlog: more lanes than nodes, with a node's lanes backed up on different nodes. Their size should follow the machine's busy time, kernel and steal included.
A backup that feeds half of the shards would have that code compiled, and halve the primary's sending. And a node that is saturated must not be called slow while its heir would be no better.

## Again: with lane nodes

A large cluster now has [two small lanes on each lane node](lane-nodes.md), with different heirs. Is a cold start at 1.28M events/s then within 2 s, and a failover within 3 s?
What a packet costs in a tunnel, and so whether an heir has room, cannot be seen on one machine. The design applies from 48 nodes, and the target names 64.

Commit 5dc15a84 with lane nodes, before logs left overloaded machines and before the leader was relieved. The same load, faults and times as above, with eight machines of three cores. One run.

| Worst alert | Before | Now: 76 lanes on 38 nodes, 20 shards |
|---|---|---|
| From the cold start | 11.3 s, and within 2 s after 40 s | 12.0 s, and about 2 s after 35 s |
| Calm, in each 5 s | 1.0 to 1.5 s | Mostly 1.2 to 2.0 s, and once 2.6 |
| Power loss | 4.1 s, then 8.5 | 2.6 s |
| Pause | 5.1 s | 2.3 s, and about 3.0 when it woke |
| Cut off | 5.3 s | 3.7 s |
| Verdicts | Right | All 17,235 right, none inconclusive |
| CPU-s per million | 9.4 | 10.1 |

**Failovers take about half as long, but the cut still misses 3 s, and the cold start is no better.** These hosts were noisier: 10% of steal on average, and 30 to 65% on several machines at a time. The heir in the cut had no idle time.

In the cold start, one lane node was so full that it was taken for silent after 6 s, and its heir needed 6 s more. Meanwhile the compilers took 25% of each machine with shards for 15 s, in spite of the rehearsal. The hot range's two machines were the last to catch up.

**Repeated at c61fa04f,** in which [logs left overloaded machines](bugs/N6452-lane-moves-starve-the-balancer.md), on other hosts with 9 to 15% of steal. All 17,011 verdicts were right, and none inconclusive.
The cold start took 6.3 s, the power loss 4.1, the pause 3.9 and the cut 3.9, with up to 6.2 s after it had healed. Calm stretches took 1.7 to 3.0 s, and there were 69 moves. That is worse except for the start, and the rule was taken out. The code without it has not been run again.
