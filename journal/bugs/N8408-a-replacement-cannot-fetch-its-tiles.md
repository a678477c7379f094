# N8408: with under 512 MiB free, a lost copy was never replaced, and no lane was trimmed

State: fixed

**Found by** [strained seeds](../strained-seeds.md) 16000000001 and 16000000004.

**How it showed.** A node was lost. The new copy of its range stayed at "fetching its state" for good, though that state had a few small tiles and the disk had room for them.
Lanes are trimmed only behind checkpoints on two nodes, so they then grow until they refuse events.

**Cause.** Tiles stop at 512 MiB free, before events do. But a replacement's tiles are a part of its first checkpoint, which frees room. The copies of the lost node's lanes may by themselves take a disk below that.

**Fix.** While a new copy stands in for one whose node is down, its tiles may take what checkpoints may. Other new copies still stop at 512 MiB, so that balancing never takes the room of events.

**Cost.** If the tiles do not fit even so, each try takes the room of events for a moment. Without the copy, the lanes would fill that room anyway.

**Test.** `SmallDisksTest.aLostCopysReplacementGetsItsTilesThoughNoOtherTileHasRoom` failed before.
