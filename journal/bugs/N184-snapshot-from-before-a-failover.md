# N184: `vouch --restored` reports success, but mends nothing if the snapshot is from before a log's last failover

State: open

**Found by** a model that tested restores on real processes.

**How it showed.** The nodes were restarted in turn after the snapshot. After the vouch a lane and the verdict log stayed dead, and nothing was judged. `status` said that they had lost their newest entries. The lost node's return mended it.

**Cause,** by reading. The restored node has no files of the open segment, so it has no head to go on from. `Requests.vouch` does not know what a disk holds, and answers that it is done.

**Test.** `RestoredVerdictLogTest.checkingGoesOnFromASnapshotOfBeforeTheLastFailover`, expected to fail.

**Left.** All of it: no fix was tried, and the manual now states the limit. The log would have to go on from an older segment's head, if that disk has one, and drop the later segments from its chain.
