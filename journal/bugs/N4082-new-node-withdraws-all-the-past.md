# N4082: a new node that reboots before it is ready withdraws every violation on posted types

State: fixed

**Found by** seed 8000000078 of the simulator, before those seeds had upgrades.

**How it shows.** A node joins, turns a post without a time away, and loses power before it has cluster time. When it is back, it reports a `delayed` gap from 1970. True violations from long before it joined are withdrawn, and each becomes a suspect.

**Cause.** It is the stated cost of the last fix of [N1241](N1241-unready-posts-dated-by-the-wall-clock.md). Of that boot, only a monotonic time and a wall clock are on disk. The first means nothing after a reboot, and the second may be wrong by any amount. So two runs in which that boot came a day apart can leave the same file, and nothing in it gives a start.

**Fix.** The node cannot date that boot, but the lane can: whatever a process tells of came after the last promise of the node's earlier processes. `NodeWatch` cuts the stretch there. For a node that ended without a gap, that promise is in the lane's log at level 3, so it outlives a failover.
The same bound applies to a node that comes back on an old copy of its folder, whose saved time may be days old.

A node that never gave a promise was no part of the cluster. An undated stretch of its own starts when the lane began to wait for it.

**Test.** `PostLeasesTest.butItLeavesAViolationFromBeforeItsDiskWasEmptied`, which failed before, and `orFromBeforeItWasSeenToEnd`. `norDoesItOnANodeThatNeverHadTheTime` still finds the post in the gap.

**Left.** A post that a node turned away before it had ever joined, in a boot that nothing dates, is in no gap. Its client reached no part of the cluster.
