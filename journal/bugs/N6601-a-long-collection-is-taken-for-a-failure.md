# N6601: in a backlog, a long garbage collection was taken for a node's failure

State: fixed

**Found by** a model, at 2M events/s on four nodes of three cores and 16 GiB.

**How it showed.** Some seconds into a catch-up, all of one node's lanes moved, "because the other copy is silent". Their 10,000 sources connected again, and the catch-up lost up to 10 s. No verdict is known to have been affected.

**Cause.** With 2.9 GB of a heap of 4 GB in use, a collection took 840 ms, and a log fails over after 700 ms of silence. It was not the copying that took so long. The heap starts at 60% of its limit, and `HeapWarmUp` could give memory only to that part.
A backlog made the heap grow, and the collector was the first to touch the rest, in its pause. One such pause of 220 ms had 0.03 s of user time and 0.37 s of the kernel's.

**Fix.** A node that warms its heap first has it grow to its limit. And while a lane's shards are over 5 s behind, its two copies wait 1.4 s for each other. A process that has ended is noticed as soon as before.
[Lanes in a backlog](../lanes-in-a-backlog.md#the-collector) has the figures.

**Test.** `HeapWarmUpTest.theCollectorHasNothingLeftToClaimInABacklog`, and `BacklogTest.aNodesShortPauseInACatchUpMovesNoLane`.

**Cost.** Such a node has a tenth of its `--memory` more resident from its start. A node that loses power or its network in a backlog is replaced 0.7 s later. The longer wait needs a new message, and so level 4.

**Left.** Nodes of under 8 GiB that share a machine warm none of their heap.
