# Hundreds of small machines

## The problem

Every lane sends to every node that has a shard, and every rule waits for every lane. On a one-core machine behind a tunnel,
4,000 small frames a second each way take half of the core.

## No relay for events

A relay through groups of √N nodes would cut frames, but every byte would cross the network once more, alerts would wait for
another hop, and a relay's death would stall lanes that are well. We bounded the two numbers instead. A cluster gets at most
128 lanes for its size, and more only for load. Past 128 shards it gets only as many as give each other node one copy. The tick follows the
nodes that have copies.

`GrowthTest` counted frames in and out for each idle simulated node, before lanes got nodes of their own, and with at most 128 shards:

| Nodes | Mean a second | Busiest | Busiest while a lane fails over |
|---|---|---|---|
| 96 | 604 | 1,159 | 1,167 |
| 256 | 928 | 1,983 | 1,989 |
| 1,000 | 241 | 957 | 1,104 |

Reading the code found two storms that we removed without measuring. A node that missed one lane, or had one copy catching
up, repeated its subscriptions to all lanes, up to 200 times a second. And the relays of a new map rotated, so each map opened
a new TLS connection to every node.

## Lanes are what limits it

With the hot range solved, 128 machines still had 40 s of backpressure, at a mean CPU of 45%. Sources pick lanes at random,
and one in 400 is busy, so some lane had five of those, on a node that also ran a shard and was still compiling both.

| Change | Evidence |
|---|---|
| A lane for every two nodes, and lanes on nodes without shards | A copy that was moved onto a lane's node kept it at 100% for 10 to 15 s. All alerts waited |
| Busy lanes send sources to quiet ones | Without it one lane sent 27 MB/s where the mean was 10 |
| An event counts 1 µs to its lane, not 0.3 | At 0.3 the even point left one lane with 85,000 events/s and 27 sources, beside 30,000 and 530 |
| Compiler threads at the shards' low priority | **No gain**, and not kept. Two clusters of 64 side by side: p99 874 ms with it and 813 without; worst cold alert 3.3 s and 2.2 s. The options were `-XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=8` |

## Joining

An empty shard is cut up to 16 ways at once, where it was halved round by round. 256 machines had their lanes about 12 s after
the first node began. Once, the splits waited 15 s more, because each new lane made copies lag, and lag stops moves. The load
arrived meanwhile, and the run failed. Empty shards no longer wait.

## Results

`bench --profile no-total --warmup 30 --seconds 60`, with TLS, 20,000 events/s and 200 sources for each one-core machine. The
network is tunnelled, and its CPU, about as much again, is not counted. One run each, on three different commits, with every
verdict right.

| Machines | Events/s | Instances | p50 | p99 | CPU-s per million |
|---|---|---|---|---|---|
| 8 | 160,000 | 9M | 644 ms | 919 ms | 6.7 |
| 32 | 640,000 | 35M | 659 ms | 1,059 ms | 6.1 |
| 128 | 2.56M | 140M | 685 ms | 1,222 ms | 5.6 |
| 256 | 5.12M | 280M | 775 ms | 1,894 ms | 5.6 |

Earlier runs gave 4.9 s and no result at 128, and 2.04 s at 256, for the causes above and in [surges](surges.md).

At 256 the mean CPU was 25%, and the p99 comes from two or three stalls of about a second, which we have not explained. Any of 128
lanes' machines can cause one, so the tail should grow with the number of lanes.

**1,000 machines have carried no load.** We started 994 with 1,014 nodes, but starting the machines and copying the program
took 16 minutes, and used up what we could spend. We did not confirm that all the nodes joined.

## Fixed costs

Counted on 1,000 idle simulated nodes, with 128 lanes and 872 copies.

| Cost | Before | Change | Guard |
|---|---|---|---|
| A new primary's links | 869 new peers in the failover, with two handshakes each | Each node opens its links to every backup beforehand, spread over 10 s | `GrowthTest`: a failover opens no link for a feed |
| The leader's frames | 3,718 a second, of which 1,280 for lanes that ask whether they reach most voters | Lanes ask the other four, and the leader only when those do not suffice | `GrowthTest`: it gets no such question |
| The leader's thread | 38 ms a second, of which 16 to walk over all nodes at each clock probe | That is a counter now | None |
| Subscriptions | One from each node to each lane every second tick: 5 a second at 64 nodes | At most 2 a second from 50 nodes on | `GrowthTest` |
| `status` | Some 5,000 questions a call, and each destination called every 5 s | Callers on a node share one answer | `RecentAnswerTest` |

An earlier count had put the leader's thread at 380 ms a second, on a shared core. At a tenth of that, planning needs no thread of its own, and voters need no nodes of their own.

The worst alert in the simulator, with 24 sources. It charges nothing for CPU, so these show only the protocols' own delays. One seed each, and every verdict was right.

| Nodes | Calm | A lane's primary loses power | The leader does |
|---|---|---|---|
| 256 | 0.72 s | 1.50 s | 0.92 s |
| 1,000 | 0.92 s | 1.92 s | 0.92 s |

With 34 real processes, TLS and 4,000 events/s on one machine, a killed primary gave 1.5 s.

**Left.** A lane's node still handles 2,700 frames a second at 1,000 nodes. Posts without times add 4,500 to each lane that takes them, and more while a lease runs, since each such lane
exchanges messages with every node. That needs one node to gather their reports. Clock probes still all go to the leader, for bounds of 1.2 ms.

## The shape of a large cluster

Every lane talks to every node that has a shard, so past 256 nodes only load adds lanes. There are always shards enough
for each node without a lane to have a copy.

| One-core nodes | Lanes | Shards | Tick | |
|---|---|---|---|---|
| 8 | 8 | 8 | 100 ms | |
| 32 | 23 | 16 | 100 ms | |
| 128 | 64 | 64 | 100 ms | From 48 nodes, lanes get nodes without shards or voters |
| 256 | 128 | 128 | 200 ms | |
| 1,000 | 128 | 436 | 500 ms | A node for each copy |

Above 64 nodes, a new map reaches each group of 32 through two relays. From 32 nodes, `status` may be up to 5 ms old for each node.
Every node with shards keeps its links to the lanes' backups open. [Posts without times](../docs/posting.md#events-without-times) cost each lane that takes them up to seven more frames a second for every node.
`GrowthTest` counts each simulated node's frames, and
takes `-Dnodes=1000`.
