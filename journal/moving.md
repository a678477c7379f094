# Moving a shard while it runs

The plain way to move or split a shard is to stop it, copy its state and start the new one. Its timers then stand still
for the copy and the catch-up. Here the old copy keeps running from a copy-on-write snapshot, and is removed only when two
new copies have caught up and synced checkpoints. For a while a range runs four times, and repeats are dropped by ID.

[`moving/stop-to-move.patch`](moving/stop-to-move.patch) makes a copy stop as soon as it is being replaced.
[`twins/fixed-shards.patch`](twins/fixed-shards.patch) splits at a given size, here 3M rows. Three nodes with two shards
ran `bench --rate 200000 --sources 500 --warmup 20 --seconds 35` at `e4ad39e`, on a shared 32-core VM under heavy load. Both
shards split during the run. One run each.

| | Keep running | Stop |
|---|---|---|
| Alert p99 over the run | 675 ms | 1,180 ms |
| Longest alert | 825 ms | 1,580 ms |
| Wrong or missing verdicts | 0 | 0 |

Stopping stayed inside 2 s here, which we did not expect: 3M rows move in under a second between processes on one machine.
The pause grows with the shard, and a full one has 16M rows and crosses a network.

## Shard size

We began with shards of 2M rows, so that a checkpoint would be a short copy. While state grew, splitting then took 14 to
21% of all CPU. Once snapshots were copy-on-write, small shards bought nothing, and they cost more wake-ups and smaller
batches. The limit now follows the nodes' memory, up to 16M rows.

## Merging

Two halves have different cuts, and an engine can join only equal ones. Asking both to stop at an agreed time would fail
while a rule is stalled. So the new copy loads both as separate engines, runs each on its one inbox up to the later cut,
and then pours them into one. That needs the memory twice for a moment, but merges are of cold shards, and the old copies
need not know.

## Replay or copy

A restarted node first always replayed from its checkpoints, up to 2 minutes old. On real machines at 2M events/s that
gave 40 s of backpressure, since every lane routed those minutes again. Replaying an event costs about twice what copying a
row does, so a copy now asks its twin when the replay would be over half its own size.
