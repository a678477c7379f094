# Cutting a hot range from the lanes' samples

## The problem

On 128 one-core machines the hot account brings 770,000 events a second to one shard, from the first second. The balancer
learned of it from the shard: a report every 2 s, two reports to see a trend, and never more than "one core, and behind".
It cut the range 40 s later, when emitters had overflowed.

## Options

| Option | For | Against |
|---|---|---|
| Spread every account's children over 16 stretches from the start | No reaction time | A constant factor only. Each parent's event and row is paid 16 times, by every account. Stored positions change. Not built |
| The shard divides its CPU by the event time that it covered | The true cost, for any rule | The messenger is the one that drowns, and its core is busy receiving. A cold compiler makes every range look too hot. Not built |
| The lanes sample where their events go | Known within a tick, by nodes that are not in trouble | Steps are not CPU |

We built the third, and kept the shards' own reports for rules whose steps are dear. When a range's steps double, they forecast its
[demand](balancing.md) at 400 ns each. Under 48 nodes it is 100 ns, or what steps have cost if that is less ([N1590](bugs/N1590-waiting-shards-are-cut.md)). All lanes together sample at most about 4,096 events a round.

New copies still take their state from the drowning one. We expected that to be the slow part, and planned to start from a
checkpoint. It was not: a turn is at most 32,768 events, and a key that is cut out whole has few rows.

## Results

These are of the first balancer, which cut a range at 2.5 times a core's share of all steps.

Separate one-core machines, `--profile no-total`, 20,000 events/s and 200 sources for each. One run each, from cold.

| | First cut after | Pieces | Worst alert while it settled | p99 after the warm-up |
|---|---|---|---|---|
| 128, before | 40 s | 8 | | Over 30 s |
| 128 | 0.7 s | 7, then 9 | 2.9 s | 1.2 s |
| 256 | 0.7 s | 13 | 3.1 s | 1.9 s |
| 32, `moving-hot` (60%, another every 30 s) | 0.7 to 0.8 s after each change | 4 | 1.4 s at a change; 4.8 s at the cold start | 1.3 s |

The worst alerts are those of one load process. `moving-hot` has not run on more than 32 machines.

## What went wrong

- **Pieces on the drowning nodes.** The first sample covers part of a tick, so a range is often cut twice. Placement ignored
  leaving copies, so the second cut saw the two drowning nodes as empty, and put both twins of a piece there. On 256 machines
  that gave 25 s of backpressure. Those nodes now count as busy.
- **Noise cut pieces again** in the model, at 1,000 nodes, where a piece had 20 samples. A piece now has at least 28, and a
  range needs twice that.
- **Cold pieces stayed.** Each move of the heat left an empty range between two warm ones, which could never merge, since both
  sides had to be cold. One is now enough, if the two together are small.
- **Nodes ran out of heap**, one in the first run on 128 and three in a later one, where the load came while the founding
  copies still covered a third of all positions each. The three were voters, so the cluster then waited for them. We first
  blamed windows, which grew with recent input, which grew with windows, up to 16 MiB for each lane. That was real but not
  enough. A spill also unpacked the whole inbox at once, at 76 bytes an event, and now goes in parts. We had no heap dump, so
  both causes come from reading the code. The next run had no such crash, but its shards were split before its load came.
