# Balancing

## The problem

One account can have 30% of the work, rows grow to 200 million, and nodes come and go. Nobody tells the
cluster any of this. Every move costs a copy of a shard's rows, so a balancer that keeps moving is worse
than none.

## The design

The balancer is a pure function from the map and smoothed loads to a new map. It knows nothing of keys: a
shard says where its work halves, which may be inside a key.

We wanted one rule for CPU, memory and connections, because separate rules undo each other. Each node's three
shares are scaled to a mean of 1, and a move must lower the sum of their squares by a margin. Under a steady
load that cannot cycle. Everything weighs a little when idle, so an idle cluster is spread by count with no
second mechanism.

## Compared with the plain ways

[Compare.java](balancing/Compare.java) runs the balancer's test model: 30% of the work on one account, half of
the cores busy, reports with 20% noise, 3 s to load a copy. Five seeds; the worst node and shard after two
minutes, and the mean number of decisions.

| Cluster | Version | Busiest node over the mean | Busiest shard, cores | Decisions in 2 minutes | In the next 5 |
|---|---|---|---|---|---|
| 6 x 4 cores | As built | 1.14 | 0.54 | 9 | 0 |
| | [Any move that helps](balancing/no-margin.patch) | 1.12 | 0.54 | 67 | 98 |
| | [No cut inside a key](balancing/whole-keys.patch) | 1.28 | 1.80 | 6 | 0 |
| 32 x 1 core | As built | 1.18 | 0.38 | 23 | 2 |
| | Any move that helps | 1.35 | 0.38 | 165 | 368 |
| | No cut inside a key | 4.37 | 2.40 | 5 | 1 |

A shard has one thread, so anything over 1.0 cores is a cluster that falls behind for ever.

## What we got wrong

- **Small shards.** We split at 2 million rows, to keep checkpoints short. In a profile at 1M events/s, splitting
  took 21% of the nodes' CPU while state filled, and snapshots had turned out to be copy-on-write anyway. The
  limit now follows memory, up to 16 million, and a shard that is heading there is split in its first seconds,
  while that is cheap.
- **Many shards at the start.** Two copies a core balance better, but each copy costs a wake-up every turn, and
  more with many rules. It is one a core.
- **Lanes are not shards.** They were moved by the same sum with a wider margin. On six real machines that made
  three needless moves in one run, each a spike in alert latency, as thousands of sources shook hands again. An
  unused lane now moves freely, by count, and a used one only as a last resort after a minute of calm.
- **Adding lanes whenever nodes join.** Sources never change lanes, so under load the new ones stood empty, and
  every rule waited for their slower frontier: the median alert went from 460 to 600 ms.
- **Halving does not isolate a sequential slice.** It stops when no cut is even, and the slice still shared its
  thread with 0.16 of a core of neighbours. A slice with half of a hot shard's work is now cut out in one step.
- **Greedy placement makes fixed pairs.** On four nodes every twin of node 0 was on node 3, which would have served
  a whole rebuild alone. A node now costs up to 10% more for the twins that it already shares.
- **Early splits all at once.** Eight of them in the first seconds of 1M events/s, on cold JVMs, were followed by
  20 s of alerts up to 9 s late: each new copy has the lanes route their recent log again. They are now paced.
- **A core is not a core.** On real machines one node sat at 86% beside one at 50%, since a range was costed by
  its faster twin. Twins do the same work, so their ratio now gives each node a speed. Learning it quickly and
  trusting every figure raised late decisions on 32 one-core nodes from 2 to 11, so differences under 12% are ignored.
- **Moving a shard that no thread can carry.** On 128 one-core machines the hot account's range ran at 100% of a
  core, 90 s behind, and was never split. Our reading is that it was moved first: a new copy that is as slow as the
  old never catches up, and a range in mid-move was left alone. The model hid this, since its copies always caught up.
  Now lag that does not shrink marks such a range, it is cut up to eight ways even in mid-move, and no shard over 0.7
  of a core is moved.
- **One noisy report split a shard** that sat just under the limit. It now takes four seconds over it.

- **Pacing by the taker only.** When 4 nodes of 8 cores became 8 at 2M events/s, ten splits started at once. The givers'
  lanes fell 1 to 2 s behind, and deadline alerts had a p99 of 6.0 s (one of five load processes had failed to start). Now a
  node gives away one large state at a time, and a new copy's catch-up is not urgent while the copy that it replaces is
  ahead. With both, the p99 was 2.1 s, all of it in the first 5 s of the timer storm; the drain kept 1.2 s. One run each.
- **Balancing a cluster that has CPU to spare.** 32 one-core nodes at a third of their CPU made 31 moves in 75 s, as their
  compilers finished at different times. CPU now counts for little under a quarter of a core a node, and nothing moves for
  8 s after the load jumps. 256 nodes then made one move in 90 s of load.
- **One split by rows at a time** was too slow for shards that fill in 20 s. It is two, and the limit on rows is twice what
  it was on small nodes: there, splits took 9% of a cold cluster's CPU.

## Known limits

[Surges](surges.md) and [large clusters](large-clusters.md) have their own pages.

Scattering has run on real processes once: one shard at 1.2M events/s on a machine that was already overloaded. It was
cut in four within 10 s and alerts began to catch up, but the cluster fell behind again and had not recovered after 90 s.


With 128 one-core nodes and two or three copies on each, noise alone carries nodes over 1.2 times the mean. The
model then still makes some 15 to 30 decisions in the five minutes after the first two. That figure is from before CPU to spare was discounted.

## The first layout

Four nodes that were started together, with `--init` and `--join`, were laid out on the two that had joined by the leader's first round.
40,000 sources then connected to those two, whose lanes looked so busy that every shard went to the others. At 2M events/s alerts were
up to 8 s late for 95 s, and after 140 s the first two still held half as much as the others. The layout now waits for a round in which
nobody joins, for at most five. The same start then gave each node six or seven copies, and a worst alert of 1.6 s in the first 30 s. One run
each. `up` was never affected, since it founds a cluster with all its members. A cluster that grows from two nodes during a storm of
connections could still go this way.
