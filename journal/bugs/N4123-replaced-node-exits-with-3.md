# N4123: a replaced node exits with 3 while its successor runs

State: partly fixed

**Found by** a tester, which is a model, with `finds/promises/small_wrongs.py replaced`. The old folder was started at another port. The node said why it stopped, but exited with 3,
which the systemd unit restarts, where 2 is promised. The cluster's totals stayed exact.

**Cause.** Its peers refuse a second process with one ID before the controller can say that it has been replaced, and their one answer also stood for cases that pass.

**Fix.** A peer whose map lists another folder, at another address, says so after the first byte of its answer, and the node exits with 2. Earlier releases read only that byte.
At the successor's own address the two look alike, since a peer with an old map says the same to a true successor. So there the peer gives its map's version. A process exits with 2 if the newest map that lists its own folder is older than that.
Only the controller's word marks the folder, so a wrong answer cannot keep a node out.

Exiting with 2 for every such refusal would be wrong. A node that moves to a new address with its folder is refused until its old links time out, and must be started again.

**Test.** `UpAndNodeTest.aReplacedMachineStaysOutAlsoWhileItsSuccessorRestarts`, and `aReplacedMachineThatCallsItselfByItsSuccessorsAddressStops`, which had demanded the 3.

**Left.** A process that never stored a map exits with 3, which is right: for all that it can know it is the successor, and must try again. One whose stored map is on another branch is refused and keeps asking, until the controller can answer it.

After an outage of the whole cluster, a replaced node at its successor's address exited with 3 in one run of CI, and with 2 in the one before. That was not traced. It may have stored only a map that did not list it yet, or have been on another branch.
`UpAndNodeTest.andItIsNotStartedAgain` is its expected failure. The test of N181 takes either code, as it is about the successor.
