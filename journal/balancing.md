# Balancing

## The problem

One account can have 30% of the work, rows grow to 200 million, and nodes come and go. Nobody tells the cluster any of this. Every move
costs a copy of a shard's rows, so a balancer that keeps moving is worse than none.

The first balancer measured the CPU that a copy used. That stops at one core, falls when a node is starved, and rises when a copy
catches up, so each of those cases got a detector and a remedy of its own: six reasons to split and five to move. Under overload they
all fired. With four one-core nodes starved by a busy loop, it moved two ranges back and forth four times in 92 s "because they stay
behind", each move adding work. At a steady 1M events/s it made 11 moves and splits in two minutes.

## The design

**One measure.** Demand is CPU time for a second of *event* time. It is the same whether a copy keeps up, drowns or is starved, so lag
needs no rules: a range that is too hot shows as demand over a core, and a starved node as capacity that it did not deliver.
[The lanes' samples](surges.md) only bring the same figure sooner.

**One cost.** Separate rules for CPU, memory and connections undo each other. Each node's three shares are scaled to a mean of 1, and a
step must lower the sum of their squares by a margin. Everything weighs a little when idle, so an idle cluster is spread by count.

**A budget.** A step runs a range up to four times, so it needs spare CPU. When demand is more than the cluster has, all demands are
scaled down to fit, or every range would look too hot at once. Steps that only even things out are also rationed once the load is steady,
which bounds them however noisy the measurements are.

## Options

[Compare.java](balancing/Compare.java) runs the balancer's test model: 30% of the work on one account, half of the cores busy, reports
with 20% noise, 3 s to load a copy. Five seeds; the worst node and shard after two minutes, and the mean number of decisions. The last
two versions were changes to the first balancer.

| Cluster | Version | Busiest node over the mean | Busiest shard, cores | Decisions in 2 minutes | In the next 5 |
|---|---|---|---|---|---|
| 6 x 4 cores | As built | 1.11 | 0.49 | 8 | 0 |
| | The first balancer | 1.14 | 0.54 | 9 | 0 |
| | Any move that helps | 1.12 | 0.54 | 67 | 98 |
| | No cut inside a key | 1.28 | 1.80 | 6 | 0 |
| 32 x 1 core | As built | 1.19 | 0.40 | 42 | 1 |
| | The first balancer | 1.18 | 0.38 | 23 | 2 |
| | Any move that helps | 1.35 | 0.38 | 165 | 368 |
| | No cut inside a key | 4.37 | 2.40 | 5 | 1 |

A shard has one thread, so anything over 1.0 cores is a cluster that falls behind for ever. On one-core nodes the new balancer takes more
steps to settle. [Performance](../docs/performance.md) has the runs on real processes.

## What we got wrong

- **That one measure would make it much smaller.** The reasons for a step went, but the package is as long as before. Most of it
  is placement, repair and lanes, and the care that measurements need.
- **Making every cut wait for spare CPU.** Two halves of a hot range that both drown use up the spare CPU themselves, and were never cut
  again. A range that no thread can carry is now cut if any CPU is idle. Cutting it *regardless* was wrong too: three full nodes
  of 3 GiB then pushed their rows to disk to hold the pieces, and did not recover.
- **Judging spare CPU by demand alone.** At three times capacity no node seemed to have any, while two of four were 27% and 52% busy: the
  busiest node set the pace. The budget now counts what that leaves idle.
- **Small shards.** We split at 2 million rows, to keep checkpoints short. At 1M events/s, splitting then took 21% of the nodes' CPU while
  state filled. The limit now follows memory, and a shard that is heading there is split in its first seconds, while that is cheap.
- **Many shards at the start.** Two copies a core balance better, but each copy costs a wake-up every turn. It is one a core.
- **Lanes are not shards.** Moved like them, they made three needless moves in one run on six machines, each a spike in latency as
  thousands of sources shook hands again. An unused lane moves freely, and a used one only as a last resort.
- **Halving does not isolate a sequential slice.** It stops when no cut is even. A slice with half of the work is cut out in one step.
- **Greedy placement makes fixed pairs.** On four nodes every twin of node 0 was on node 3, which would have served a whole rebuild alone.
- **A core is not a core.** On real machines one node sat at 86% beside one at 50%. Twins do the same work, so their ratio gives each node
  a speed. Trusting every figure raised late decisions on 32 nodes from 2 to 11, so differences under 12% are ignored.
- **Pacing by the taker only.** When 4 nodes became 8 at 2M events/s, ten splits started at once, the givers' lanes fell behind, and deadline
  alerts had a p99 of 6.0 s. With one large state from a node at a time, and a new copy's catch-up no longer urgent, it was 2.1 s.
- **Laying out a cluster on its first two nodes.** 40,000 sources connected to those two, and alerts were up to 8 s late for 95 s. The
  layout now waits for a round in which nobody joins, for at most five.

## Known limits

The new balancer has run on real processes only with four nodes on one machine. Beyond that it has run in its model, up to 1,000 nodes, and in the simulator.
Growth is foreseen from a few seconds, so a load whose first rows are short-lived gets a split or two that it did not need.
