# N4082: a new node that reboots before it is ready withdraws every violation on posted types

State: open

**Found by** seed 8000000078 of the simulator, before those seeds had upgrades.

**How it shows.** A node joins, turns a post without a time away, and loses power before it has cluster time. When it is back, it reports a `delayed` gap from 1970. True violations from long before it joined are withdrawn, and each becomes a suspect.

**Cause.** It is the stated cost of the last fix of [N1241](N1241-unready-posts-dated-by-the-wall-clock.md). Of that boot, only a monotonic time and a wall clock are on disk. The first means nothing after a reboot, and the second may be wrong by any amount. So two runs in which that boot came a day apart can leave the same file, and nothing in it gives a start.

That proves the limit for a node that heard nobody. But for a member with an emptied disk, the cluster knows when it last heard that member. And one that was admitted before it turned the post away could have been given a time with its admission. No fix was tried: it changes a message of the join, and helps only in that order.

**Test.** `PostLeasesTest.butItLeavesAViolationFromBeforeItsDiskWasEmptied` is expected to fail.
