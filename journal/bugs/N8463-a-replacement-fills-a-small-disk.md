# N8463: a lost copy is rebuilt on a disk that is too small, and all intake stops

State: open

**Found by** a tester (a model), on real processes, in four runs of four.

**How it showed.** Of three nodes, one was lost. The replacement of its copy had tiles that only just fitted on the third node's disk. It stayed there, and lanes refused every event, with 228 to 844 MiB free. A disk of 2.5 GB stalled too, and one of 4 GB did not.

**Cause,** by reading. `MovePlan.homeFor` weighs cores and memory, and not disks. The room that the new copy keeps for checkpoints then probably leaves the lanes none. [N8408](N8408-a-replacement-cannot-fetch-its-tiles.md) is the case in which the tiles do not fit at all.

**No fix was tried,** for want of time. The range should stay with one copy until a disk can hold the other. The lost copy must then stop pinning the log, or the lanes fill the disks instead.

**Test.** `RepairTest.aLostCopyIsNotRebuiltOnADiskThatCannotHoldIt` is expected to fail.
