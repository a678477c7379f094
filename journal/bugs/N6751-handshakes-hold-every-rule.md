# N6751: a new backup's handshakes held every rule for seconds

State: fixed

**Found by** a run on [289 machines](../where-the-time-goes-on-machines.md). Three times, a lane was moved to a slow machine, and every copy stood still for 3 to 5 s. The lanes' common frontiers went on, and no source was that late.

**Cause.** By reading, and from those times. A node that keeps a client waiting a second for its TLS handshake cannot know whether that is a new source. So its lanes hold all rules until 2 s after the queue has gone.
A lane invited all its sources to a new backup within 200 ms, and a starved machine needed seconds for 80 handshakes.

**Fix.** In a large cluster, a lane invites one source every 60 ms for each of the backup's cores, and moves one to another lane every 25 ms.

**Test.** `LargeClusterTest.sourcesGoToANewBackupSlowlyEnoughForItsHandshakes` checks the pace. The simulator charges nothing for a handshake, so no test shows the stall.

**Cost.** After a failover, 150 sources need 9 s more to stand by again.

**Left.** The fix has no measurement of its own. Sources that have no standby when a lane fails over still come at once.
