# N2946: a checkpoint replaced the last one without having been read

State: fixed

**Found by** a model that reviewed the design, by reading. No checkpoint has been seen to be unreadable for this reason.

**How it showed.** In the simulator, with disks that spoil what is written to checkpoints: the older checkpoints were deleted and the lanes trimmed, and after a restart no copy had a state. A bug in the writer would do the same to both twins.

**Cause.** A checkpoint counted once it was synced.

**Fix.** `CheckpointReadBack` reads the file back, and `SnapshotCheck` decodes it with the code that restores, on another thread. It keeps no row. It adds up each rule's digest, which must equal the one that the engine had when the snapshot began. Only then is the end mark written. A checkpoint that fails is deleted, the copy runs on, and it tries again in 5 s.

| Weighed | Why not |
|---|---|
| Restoring each checkpoint in full | It holds the rows twice, which is what [stopped checking in a pile-up](N2901-small-nodes-that-fall-behind.md) |
| Restoring it into an engine of one position, on the shard's thread | That shows only that it decodes. And it analyses every rule that has a gap, which [can take seconds](N2701-one-rule-stops-all-checking.md). The fix does this on another thread, and lets ten times as long pass before growth starts the next checkpoint |
| Keeping the checkpoint before | The same bug would have written it |

**Test.** `ShardTest.checkpointsThatCannotBeReadBackReplaceNoOthersAndLetNoLogGo` and `SnapshotCheckTest`. The engine's property tests check every whole snapshot that they take, which shows that a sound one is never refused.

**Cost.** Each checkpoint is read and decoded once, which takes [1.4 times what encoding it does](../event-path.md#reading-checkpoints-back).

**Left.** Evidence, doubt, races, windows and look-ups are decoded but not compared. Unpublished verdicts have only their checksums checked.
