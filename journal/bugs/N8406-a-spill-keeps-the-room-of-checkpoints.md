# N8406: on a nearly full disk, a spill's dead pages kept checkpoints out for good

State: fixed

**Found by** the first [strained seeds](../strained-seeds.md): all four of eight in which a node was lost on small disks.

**How it showed.** Two survivors had 72 to 80 MiB free, and states of 3 MiB. After three minutes neither had checkpointed, so no lane was trimmed, and none took events.

**Cause.** A small spill may borrow the room of checkpoints, and a spill's file of 16 MiB goes only with its last page. One page of 4 KB lay beyond the lanes' frontier, which stood still for want of room.

Other files had filled these disks. By calculation, four spills of one node can do the same after a backlog has stopped the lanes.

**Fix.** A spill's file takes at most a 64th of what is free. With over 1 GiB free nothing has changed.

**Test.** `DiskSpillTest` failed before. Three of the four seeds then passed. The fourth was [N8408](N8408-a-replacement-cannot-fetch-its-tiles.md).
