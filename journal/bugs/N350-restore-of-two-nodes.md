# N350: restoring a backup of two nodes left no gap, and gave false violations

State: fixed

**Found by** a model that followed the runbooks on real processes.

**How it showed.** 50 holds were captured after the backup. After the restore all 50 were violations, and `gaps list` had nothing.

**Cause.** One of two voters elects nobody, so the logs started only when the empty node had joined. The restored copy was then as long as its peer's, which passed for proof that nothing was lost.

**Fix.** A copy without a head says so. A restored copy whose peer has none goes on after a loss, as it does if both are restored. If their ends are equal, the restored one seals the segment.

The tester also saw, by reading, that a restart between the vouch and the join forgot the word. A vouch that comes before the node has a map is now kept in the folder of each segment (`RestoredMarks`).

**Test.** `BackupTest.theTimeSinceTheBackupIsAGap`, and `evenIfANodeRestartsAfterItsVouch`, which failed before on two nodes. The tester's script passes.

**Cost.** A needless gap if a restored copy was whole, and its peer's head is damaged.
