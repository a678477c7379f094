# N684: a node without a lease that restarts while it is cut off forgets the posts that it turned away

State: open

**Found by** a model that tried to break the fix of [W10](W10-post-beside-a-cut-off-node.md) on real nodes. Release 8f41992a has it too.

**How it showed.** A capture reached a cut-off node 4.3 s into a deadline of 12 s, and got a 503. The node was restarted at 18 s, and the capture was accepted at 35.5 s. The gap began at 20.1 s, so the false violation stood.

**Cause.** Such a node is not waited for. It tells of what it turned away once it is back, and keeps that only in memory.

| Option | |
|---|---|
| Start the gap at the node's last word, if its next process turns posts away | Not built. Any node may turn one away while it starts, so one that had been down for days would withdraw days of true violations |
| Sync the start of the stretch to the node's disk before its first 503 | The one to build. It needs a new stored file |

**Test.** `PostLeasesTest.soDoesANodeWithoutALeaseThatRestartedWhileItWasCutOff` is expected to fail.
