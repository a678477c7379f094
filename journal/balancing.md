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

## The thresholds

The controller's leader decides once a second, and at once when the lanes' samples show a jump.

| | |
|---|---|
| Demand | The CPU time that a copy takes for a second of events, as the median of 11 s. A copy that fills its thread at half speed needs two cores. One that [only waits](bugs/N1590-waiting-shards-are-cut.md) counts what it uses. When the lanes suddenly send a range twice the steps, it is forecast from those. If all demands are more than the cluster has, they are scaled down to fit |
| Capacity | A node's cores, times its speed as its copies' twins show it. A node that keeps a copy short of CPU for 8 s, or for as long as half of its state takes to copy, while most nodes do not, counts as up to half smaller. That wears off in twenty minutes |
| Cost | The sum over nodes of their squared shares of CPU, memory and connections, each scaled to a mean of 1. A node with no work costs extra |
| Budget | A step needs spare CPU: what is under 75% of a node, or under half while the cluster is behind. A node that keeps a copy short of CPU has none. While behind, a cut also needs memory for its new copies. A node loads one to four large copies at a time, and hands on one. Repairs and drains go first, and need no spare CPU. While copies are on a node that is down, the only other steps are urgent cuts, and moves off a node that is behind |

| Step | When |
|---|---|
| Cut a range, inside a key if need be | Its demand is over three times the leading copies' demand for each of the cluster's cores, within 0.25 to 0.55 of a core ([why](catching-up.md)), or over 0.45 on one-core nodes, and its thread would be full in a catch-up before the cluster's cores are. At 1.8 times the highest limit, the cut waits for no other step, and needs only some idle CPU and the memory. A slice with half of the work gets a range to itself |
| | It has more rows than a 512th of the smallest node's bytes, with those past 8 GiB counted three times (2 to 64 million), or will gain that many in 70 s |
| | The cluster has grown, and has too few ranges for its nodes |
| Move a copy, or else halve one, or else move a log | That lowers the cost by more than noise could: in effect, two nodes differ by a quarter of the mean load. A log must gain twice as much, after a calm minute |
| Merge two neighbours | One has been small for 40 s, and together they are under 30% of the limit |

The last two kinds are rationed. They are free from 8 s to 90 s after the members change or 30% of the load does, and for as long after as steps
follow one another. Under a steady load there is at most one every five minutes, and the limit on demand is 30% higher. Lag is never itself a reason for a step.
A move or a merge also [waits until it pays](payback.md). A node that [was lately slow](bugs/N1592-lanes-return-to-a-slow-node.md) takes none.

Lanes are kept even in four more ways:

| Step | When |
|---|---|
| Move sources between lanes | A lane costs over 1.25 times the mean, and over 0.04 of a core: about 40,000 events or 5,000 frames a second |
| Add lanes | Lanes average over half a core or 5,000 connections for 10 s. Lanes are never removed |
| Move a lane's backup | The lane has over 1,000 connections, and its backup would inherit two such lanes of one node, or end with over 17,000 connections. Sources stay connected |
| Swap a lane's primary and backup | The primary's node has over 17,000 connections |

**A hot key.** Busy lanes sample the positions that their events go to, and tell the controller about twice a second. A
range that is sent far more than a thread can do is cut at once, into as many pieces as it needs: within about a second of the
load's arrival. A key that fills a piece is cut out whole and then cut inside, so its pieces start with few rows, and each
keeps the key's own instance. When the heat moves on, the pieces merge again. Copies also sample their own steps and measure
their CPU, which catches rules that are dear for each step. `status` lists keys with over a tenth of a shard's events.

Balancing still sends sources to other zones when lanes are uneven. A source moves to its own zone after 30 s, or after 10 minutes if it has moved before, at ten sources of a lane each second.
