# N51: `connect()` took 15 s when the cluster was down and a port was open

State: fixed

**Found by** a model that tested the fix of V10 on real processes.

**Cause.** Any established socket counted as a reason to wait on.

**Fix.** The 2 s count from the source's last step: its start on the sending thread, a handshake that this process is computing, the first directory, or the choice of a lane.

**Tests.** `DirectoryTest.aNodeThatTakesConnectionsAndNeverAnswersIsNoProgress`, `ProcessTest.connectOutwaitsASlowStartOfItsOwnProcess`. **Cost.** None.
