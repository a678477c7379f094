# N21: a true vouch later covered a restored or empty disk

State: fixed

**Found by** a model that tested the operator's commands on real processes, from a suspicion in an earlier review.

**How it showed.** A machine was down, a node of the other restarted, and the operator rightly vouched for it. Later that node was restored from a snapshot. Up to 51 of 72
violations that had been read were then gone, with no wait and no gap, although the other machine came back with all of them.

**Cause.** The map stored only the node's ID, and only a seal cleared it. With one machine up nothing can be sealed, so the word outlasted the process. It was also obeyed after
the other copy had said that it was longer.

**Fix.** The word names the process's boot ID, and counts only while the other copy is silent. A vouch for a node that is not running is refused.

**Test.** `VouchesTest.aTrueWordDoesNotCoverADiskThatIsRestoredLater`.

**Cost.** A vouch that an earlier release stored is dropped at the upgrade, as every node restarts then. `status` asks for it again.
