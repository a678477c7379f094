# N2948: verdicts that waited in the engine could be lost

State: fixed

**Found by** a model that reviewed the design, by reading. `QueuedVerdictsTest` reproduces it.

**Cause.** While the way to the verdict log overflows, verdicts of the reasoning about gaps wait in the engine. Only a rule's next advance handed them on, and an abandoned rule has none. They were also in no snapshot, so a checkpoint just after a lane's loss could leave out its gaps.

**Fix.** Every turn hands on what there is room for. A checkpoint, a donation and a merge wait until nothing is queued, and the engine refuses a snapshot before then.

**Cost.** None was seen. Those three already waited for storms.
