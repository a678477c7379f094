# N4123: a replaced node exits with 3 while its successor runs

State: fixed

**Found by** a tester, which is a model. The old folder was started at another port. The node said why it stopped, but exited with 3,
which the systemd unit restarts, where 2 is promised. The cluster's totals stayed exact.

**Cause.** Its peers refuse a second process with one ID before the controller can say that it has been replaced, and their one answer also stood for cases that pass.
Exiting with 2 for every such refusal would be wrong. A node that moves with its folder is refused until its old links time out, and a true successor is refused while the map still lists the old machine.

**Fix.** Each member of the map remembers the last eight folders that it has replaced. A peer that hears the listed folder tells a caller with one of those that it has been replaced, and that exits with 2.
So does any other folder that calls from another address. Only the controller's word marks the folder, so a wrong answer cannot keep a node out.

**What failed.** The first fix let the refused process decide: it exited with 2 if the peer's map was newer than its own newest map that listed its folder. That needs such a map on its disk, and the same branch.
A node stores maps in the background, and its first is from before the controller lists its folder. One that was killed soon after it joined had no such map, and exited with 3 at every start.
That explains the test's failing in some runs only. It was found by reading, and shown by taking the stored maps away. The comparison of versions is gone.

**Test.** `UpAndNodeTest.aReplacedMachineThatCallsItselfByItsSuccessorsAddressStops`, whose machine without a map exited with 3 before, and `aReplacedMachineThatBootsFirstAfterAnOutageDoesNotKeepItsSuccessorOut`, which demands the 2 again.

**Cost.** Up to 64 bytes of the map for a member.

**Left.** A folder that was replaced below level 3 is not remembered. At its successor's address it exits with 3, as in 0.3.0.
