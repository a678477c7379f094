# N8408: with under 512 MiB free, a lost copy was never replaced, and no lane was trimmed

State: fixed

**Found by** [strained seeds](../strained-seeds.md) 16000000001 and 16000000004.

**How it showed.** A node was lost. The new copy of its range stayed at "fetching its state" for good, though that state had a few small tiles and the disk had room for them.
Lanes are trimmed only behind checkpoints on two nodes, so they then grow until they refuse events.

**Cause.** Tiles stop at 512 MiB free, before events do. But a replacement's tiles are a part of its first checkpoint, which frees room. The copies of the lost node's lanes may by themselves take a disk below that.

**Fix.** While a new copy stands in for one whose node is down, its tiles may go on while the lanes, once trimmed, would have 64 MiB more than events need. If they would have too little anyway, the tiles may take what checkpoints may.
Other new copies still stop at 512 MiB, so that balancing never takes the room of events.

**The first fix was wrong.** It always let them go down to 64 MiB, since the lanes would fill that room anyway. A tester, which is a model, showed on real processes that at one event a second they would not:
770 MiB of tiles left 228 MiB, and every lane refused events for good. Tiles never give their room back.

**Limit.** Tiles that do not fit beside that room are still refused. The range then has one copy, and its lanes grow, until there is more disk. What a stated delay keeps in the lanes counts as if a trim would free it.

**The rest.** With that fix the tester's script still stalled, since the room for checkpoints took what the tiles had left. Such a copy is now not made: see [N8463](N8463-a-replacement-fills-a-small-disk.md).

**Test.** `SmallDisksTest.aLostCopysReplacementGetsItsTilesThoughNoOtherTileHasRoom` failed before. Two cases of `DiskBudgetTest.aRepairsTilesTakeNoRoomThatEventsWouldHaveOnceTheLanesAreTrimmed` failed with the first fix.
