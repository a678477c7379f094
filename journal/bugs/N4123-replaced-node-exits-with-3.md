# N4123: a replaced node exits with 3 while its successor runs

State: fixed

**Found by** a tester, which is a model, with `finds/promises/small_wrongs.py replaced`. The old folder was started at another port. The node said why it stopped, but exited with 3,
which the systemd unit restarts, where 2 is promised. The cluster's totals stayed exact.

**Cause.** Its peers refuse a second process with one ID before the controller can say that it has been replaced, and their one answer also stood for cases that pass.

**Fix.** A peer whose map lists another folder, at another address, adds a second byte to its answer, and the node exits with 2. Earlier releases read only the first.
Only the controller's word marks the folder, so a wrong answer cannot keep a node out.

Exiting with 2 for every such refusal would be wrong. A node that moves to a new address with its folder is refused until its old links time out, and must be started again.

**Test.** `UpAndNodeTest.aReplacedMachineStaysOutAlsoWhileItsSuccessorRestarts`.

**Left.** A replaced machine that calls itself by its successor's address still exits with 3. A peer with an old map would say the same to a true successor, which must try again.
One whose stored map is on another branch, or that died before it stored any, is refused and keeps asking, until the controller can answer it.
The test met that at first, because it killed the node as soon as it was listed. It now waits for the stored map.
