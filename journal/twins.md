# Twins against one copy with replay

Verdicts are a function of the log, so one running copy of a shard is enough to be right: after a crash it loads its
checkpoint and replays. A second copy doubles the ordering, steps, memory and checkpoints. We measured what that buys.

[`twins/one-copy.patch`](twins/one-copy.patch) makes the second twin do nothing, and
[`twins/fixed-shards.patch`](twins/fixed-shards.patch) keeps the balancer still. Both apply to `fa31131`. Three nodes with
six shards ran `bench --rate 500000 --sources 2000 --warmup 30 --seconds 45` on a shared 32-core VM. At 52 s, with 20M
instances, one node was killed and started again 0.3 s later. One run each.

| | Twins | One copy |
|---|---|---|
| Server CPU-s a million, before the kill | 7.5 | 4.6 |
| Longest alert | 1.7 s | 7.7 s |
| Longest wait for an acknowledgement | 1.1 s | 3.1 s, with backpressure |
| Wrong or missing verdicts | 0 | 0 |

One copy is 39% cheaper, which is more than any tuning has given. We kept twins, because this was the best case for one
copy and it still missed the limit of 4 s:

- The node came back at once, with its checkpoint in the page cache. A lost machine's checkpoint would have to be on a
  second disk, which takes back some of the saving.
- The state was a tenth of the full size. Loading and replay grow with it, since checkpoints are up to 2 minutes apart. To
  replay less, they would have to write faster than the disks can.
- While any shard is down, lanes push back, so every application feels it.

Twins also check each other. Their digests are the only test of determinism that runs in production.

Twins need not do everything alike. When CPU is short, the one that trails [gives way](giving-way.md). Only one scouts during a stall, and the other [catches up first](stragglers.md#at-full-load).
Letting one take longer turns all the time [saved too little](ordering.md#longer-turns).
