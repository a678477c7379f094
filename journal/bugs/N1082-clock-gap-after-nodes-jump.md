# N1082: a source with a good clock gets a `clock` gap when nodes' clocks jump

State: fixed

**Found by** the simulator: seed 161000052 breaks `NO_NEEDLESS_DOUBT`.

Node 2's monotonic clock jumps 30 s ahead at 9.66 s, and node 1's by 0.8 s at 10.60 s, just after three nodes have lost power. The source `steady-3` gets a `clock` gap from 9.61 s to 10.96 s, which no fault of its own allows.
The seed passes without `MONOTONIC_JUMP`.

**Cause.** It is [N1022](N1022-a-vote-with-a-negative-trip.md). The first guess was wrong: an emitter believes at once a reading that is ahead of all others (`ClusterTime`), so it may have read a node that had not yet mended its clock.

**Test.** The seed, in `seeds.csv`.
