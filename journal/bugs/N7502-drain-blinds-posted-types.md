# N7502: a planned drain was a gap of 17 s for posted types

State: fixed

**Found by** a tester, which is a model, on real nodes of 0.4.0.

**How it showed.** A running node that had had one post without a time, 8 s before, was drained. All five true failures of the next 9 s were only suspects.

**Cause.** The lane took a lease holder's leaving the map for its death.

**Fix.** It is a gap only if the node is silent, or had a post within a second of its last promise, or has not been heard by this primary.

The tester proposed that a draining node give its lease up, as a stopping one does. But the controller would then have to wait until a lane had logged that, and a kill during a long drain would make no gap. Each report already has the time of the node's last post.

**Test.** `PostLeasesTest.aDrainOfARunningHolderIsNoGap`. `aLostNodesGapOutlivesFailoversUntilItIsDrainedOrDismissed` has the drain of a dead one.
