# N6700: ranges were cut for rows that only waited, and the cuts stopped their alerts

State: fixed

**Found by** a model, with `bench/targets long-lived`. No release has tiles.

**How it showed.** At 76 s three of four ranges were cut, each needing 0.13 of a core. Alerts fell 47 s behind, and the run was stopped.

**Cause.** The balancer counted every row in memory, also those that would go to tiles as soon as memory was full. The pieces then held those rows twice, and went before live checking.

**Fix.** `Engine.heldRows` leaves out the rows that could as well be in tiles. The pieces of a range with large tiles give way to live checking. [The journal](../tiles-measured.md#large-states-that-stay-prompt) has the wrong guess and the figures.

**Test.** `RingStoreTest.rowsThatOnlyWaitAreNotCountedAsHeldThoughMemoryHasRoomForThem`. The pieces' rests have no test, since simulated turns take no time.

**Cost.** On busy nodes a cut of a range with large tiles takes longer, also when a hot key is its reason.

**Left.** A cut on nodes with no CPU or memory to spare still makes alerts late: see [N6701](N6701-new-copies-with-tiles-slow-busy-nodes.md).
