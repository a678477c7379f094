# N6601: in a backlog, a long garbage collection is taken for a node's failure

State: open

**Found by** a model, at 2M events/s on four nodes of three cores and 16 GiB.

**How it shows.** Some seconds into a catch-up, all of one node's lanes move, "because the other copy is silent". Their 10,000 sources connect again, and the catch-up loses up to 10 s. No verdict is known to be affected.

**Cause.** A backlog fills the inboxes and the feeds' queues, whose contents live for seconds. With 2.9 GB of a heap of 4 GB in use, a mixed collection on two threads took 840 ms, and a log fails over after 700 ms of silence.
Only one run kept both logs, and their times were matched by hand. Others had the same count of new hellos, and two of those a peak in the collector's CPU.

**Tried.** Shorter blocks of a backlog. No lane moved after the pause in the four runs with them, but the run above was a cold start with them. More collector threads, and more patience while a lane has a backlog, were not tried.

**Test.** The simulator has no collector, so `BacklogTest.aNodesShortPauseInACatchUpMovesNoLane` pauses a node for that long. It is expected to fail.
