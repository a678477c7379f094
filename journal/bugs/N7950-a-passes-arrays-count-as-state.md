# N7950: a pass's arrays count as state, and take room on the disk

State: fixed

**Found by** `SmallDisksTest.copyingALostNodesLanesLeavesRoomForEvents`, which failed once a busy copy was given [more room for input](../feeding-leaders.md).

**How it showed.** A lane refused events for a full disk that had 12 MiB to spare. Its node had two copies without one instance, and kept 13 MiB for their checkpoints.

**Cause.** The room for checkpoints followed all the memory of an engine, with the sieve's arrays for its last pass. Those are in no checkpoint, and grow with a backlog's longer passes.
They also made a twin's state look dearer to copy than it is.

**Fix.** `Parts.stateBytes` leaves them out.

**Test.** That one, and `SmallDisksTest.norDoesTheMemoryThatCheckingItTakes`, which had been expected to fail for [N7305](N7305-room-for-checkpoints-costs-verdicts.md).
