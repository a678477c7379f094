# N8463: a lost copy was rebuilt on a disk that is too small, and all intake stopped

State: fixed

**Found by** a tester (a model), on real processes, in four runs of four.

**How it showed.** Of three nodes, one was lost. The replacement of its copy had rows that only just fitted on the third node's disk. It stayed there, and lanes refused every event, with 228 to 844 MiB free. A disk of 2.5 GB stalled too, and one of 4 GB did not.

**Cause.** The controller weighed cores and memory, and not disks. This state of 850 MiB takes 2.9 GiB: the 790 MiB that do not fit in memory, a checkpoint, and the room that is kept for one and a half more. None of that is ever given back.

**Fix.** Each node reports what states may take of its disk for good: what is free, what a trim would free, and what verdicts and kept events would yield, less the room of events. `DiskPlan` adds up what a copy needs there, with the rows that the node's memory cannot hold.
A lost or drained copy goes to a disk that has that much, or else to one that the lanes can do without. If there is neither, the range keeps the copies that it has, and `status` gives both figures. The balancer moves no copy to such a disk, cuts a range only if the disks together could hold its pieces, and gives those to disks with room.
A new leader first waits, for up to a minute, until it has heard the range's size. [One budget for a disk](../one-budget-for-a-disk.md#a-copy-that-fits-nowhere) has the options.

**The first fix was wrong** in one part. It still rebuilt on a disk that had no room for events anyway, since that could do no harm. Another tester (a model) showed that a disk seems so for a second whenever it writes a checkpoint, and the copy was then made after all. That exception is gone, and that tester's script passes.

Only placement changes, so no verdict can.

**Limit.** With no room for a second copy, the lanes are the second copy, so they are not trimmed. They accept events until they have filled the disks, and then refuse them.

**Left.** Pieces are taken to be of one size, and need only the least that a copy does. `status` does not say when a cut waits for disk. A node that has just restarted keeps no room for checkpoints until its copies run, and so seems roomier. A state that grows after it was placed can still fill a disk. Nodes of 0.4.0 report nothing, and count as roomy.

**Tests.** `SmallDisksTest.aLostCopyWaitsForADiskThatCanHoldItBesideEvents`, `theRoomOfStoredVerdictsCountsAsFreeForThat`, and six in `RepairTest`. Each failed with its part of the fix taken out.
The tester's script passes with disks of 1,000 and 2,500 MiB, where the slowest alert took 1 s. In its control, with 4,000, the copy is rebuilt.
