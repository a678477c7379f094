# N182: `vouch --restored` withdraws true violations from since the snapshot

State: open

**Found by** a model that tested restores on real processes.

**How it showed.** 660 of 960 true violations were withdrawn, and so became suspects.

**Cause,** by reading. The lane's `vanished` gap starts at the restored frontier, behind the shards' cuts, so `Doubts.open` passes it on as late news. But whatever judged that stretch had the lost events.

**Test.** `RestoredNodeTest.violationsThatWereJudgedWithEveryEventAreNotWithdrawn`, expected to fail.

**Left.** All of it: no fix was tried. The obvious one, that a `vanished` gap is never late news, was rejected by reading, since it could leave false violations standing:

- The lost end of the lane may have held a late event or a late gap that no shard had read. Only this gap withdraws what those would have.
- The same gap follows a plain vouch for an old disk. There a copy that is behind reads `Rollback`'s filling frontiers, and judges the stretch before it meets the gap.

A fix must tell those cases apart, for instance by withdrawing only in copies that had not read to the lane's old end. Nothing records that end today.
