# N121: when two controllers met, the nodes that had joined each side exited

State: fixed

**Found by** a model that tested the operator's runbooks on real processes. The fix of [N22](N22-two-nodes-one-id.md) caused it.

**How it showed.** After a wrong override, each side was given a new machine, and both got ID 4. When the sides met, both exited, also the one that the surviving side needed to accept events.

**Cause.** The check for a second process took no notice of the map's branch.

**Fix.** Only a process on the receiver's own branch keeps another out, and only one on that branch is told to stop. Any other is refused without a word, and may try again.

**Test.** `PeersTest.ofTwoBranchesNodesWithOneIdNeitherIsStoppedAndTheOwnIsHeard`, which failed without the fix. The first script passes.

**Left.** By reading: a node that has not heard its own side's process for 4 s sends to the other side's, until its own calls again. Only control traffic gets there, and it is ignored.
