# N684: a node without a lease that restarts while it is cut off forgets the posts that it turned away

State: fixed

**Found by** a model that tried to break the fix of [W10](W10-post-beside-a-cut-off-node.md) on real nodes. Release 8f41992a has it too.

**How it showed.** A capture reached a cut-off node 4.3 s into a deadline of 12 s, and got a 503. The node was restarted at 18 s, and the capture was accepted at 35.5 s. The gap began at 20.1 s, so the false violation stood.

**Cause.** Such a node is not waited for. It tells of what it turned away once it is back, and kept that only in memory.

| Option | |
|---|---|
| Start the gap at the node's last word, if its next process turns posts away | Not built. Any node may turn one away while it starts, so one that had been down for days would withdraw days of true violations |
| Sync only the start of the stretch | Not built. The next process would have to end it at its own start, so a long absence or a restored disk would be one long gap |
| Sync the start, and an end that lies 4 s ahead | Built. Lasting trouble costs one sync in 4 s, and an old file can only repeat an old gap |

**Fix.** The desk writes the stretch to `state/kept-out` before it answers that a lane is silent (`UnloggedPosts`). It also does so once a post has waited 0.3 s for its lane, since the process may end before any answer.
The next process tells the lanes. The file is emptied once they have all logged the gap.

A node that restarts behind a cut never becomes ready, so it has no desk and no cluster time. Its agent writes `state/kept-out-unready`, by the wall clock, and the next desk takes that over (`UnreadyPosts`).

**Tests.** In `PostLeasesTest`: `soDoesANodeWithoutALeaseThatRestartedWhileItWasCutOff`, `orOneThatLostPowerJustAfterItsAnswerOrBeforeIt`, `orOneThatTurnedThePostAwayInAProcessThatWasNeverReady` and `aStretchThatTheLanesHaveLoggedIsNotToldAgainAfterARestart`.

**Cost.** A 503 from the desk may wait for one sync. After a restart the gap may be up to 4 s longer. A first test expected a violation from the node's absence to stand, since it lies outside the gap. It does not: any gap that is announced late withdraws the later violations whose keys could have been in use in it.

**What that left.** A node without a lease can still forget a post if it ends within 0.3 s of the post's arrival, or within one sync and 40 ms of a 429 or of a 503 that the port gave by itself. Since [N2410](N2410-posts-without-times-during-fault.md), the silence of a node that is cut off is a gap by itself, until 15 s after the map has it down. Only after that does its client count as having reached no node.
That rest is not a delay of the cluster's. Such a client is told within 0.3 s, by a reset or a 503, just as if the process had been gone already, and the surviving nodes get the same messages as in a run with no post.
Its retry says `waited_ms`, which [another node's lane now logs](N7500-stated-wait-doubts-every-type.md) with the events, whatever became of the first node.
If the wall clock is set between a process that was never ready and the next, the gap was misplaced by as much, until [N1241](N1241-unready-posts-dated-by-the-wall-clock.md).
