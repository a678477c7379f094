# N8400: after a restore, a lane's gap covered only the types that had lagged

State: fixed

**Found by** a model, by reading, while it traced [N6953](N6953-twins-list-lost-entries-differently.md). It came with the fix of [N6050](N6050-restore-repeats-a-violation-as-a-suspect.md).

**How it showed.** A false violation. The disks are copied while a source of holds is overdue. A new source then sends a capture, and closes. After the restore the capture is gone, and its hold is reported as a violation.

**Cause.** The gap for lost entries starts at each type's last frontier, so types that lagged got a notice of their own. All those notices had one ID, and a rule takes only the first gap with an ID.
So a rule with types of two frontiers allowed only for those that lagged. Posted types lag too, and so do all but the prompt ones.

The simulator's restores never showed it. Its sources outlive a restore, and each then has a gap of its own. Another lane's gap also hides it, if nothing lagged there.

**Fix.** The types of each lagging frontier get an ID of their own, made from that frontier. It can only add doubt, and every copy that has read none of the lost entries makes the same gaps.

| Option that lost | Why |
|---|---|
| One gap for all types, from the least frontier | Other rules may have judged past that, and by how much differs between twins. That was N6050 |
| Let a rule take a second gap with one ID | Checkpoints drop it when they are read, also in the last release |

By reading, a copy that had judged nothing at all made no gap if it lacked the frontier before the loss. It now makes one from the start of time. That has no test.

**Cost.** An operator may have several `vanished` gaps to dismiss for one lane.

**Test.** `RestoredFoldersTest.alsoIfTheCopyWasTakenWhileOneTypeLagged` failed before.
