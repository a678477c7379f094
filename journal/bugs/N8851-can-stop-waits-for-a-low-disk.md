# N8851: `can-stop --wait` never returned while a partner's disk was low

State: fixed

**Found by** a tester (a model), on real processes. 0.4.0 does the same.

**How it showed.** One healthy node had 1.5 GiB free. For the other two, `can-stop` said "balancing waits for disk space" for good, so a rolling restart hung.

**Cause.** `can-stop` took every wait that names a partner for a reason. This one ends only with more disk, and everything has its two copies meanwhile.

**Fix.** It passes over that wait. A disk that has no room, or that holds a lane back, has a wait of its own, which still counts.

**Test.** `RestingTwinTest.butItCanThoughBalancingWaitsForTheTwinsDisk` failed before. The tester's script passes.
