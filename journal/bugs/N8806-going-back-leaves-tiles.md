# N8806: a node that goes back to 0.4.0 keeps its tiles

State: open

**Found by** a tester, which is a model, once, on real processes.

**How it shows.** The files in `state/shard/COPY/tiles` stay until the node is upgraded again or the copy moves. They take room, and change no verdict.

**Cause.** Below level 4 a node writes tiles that no checkpoint names. Release 0.4.0 does not know the folder, so only the way in which the new release names or ends them could help.

These ways were weighed by reading both releases. None was built, since each risks instances for the sake of disk space.

| Option | Why not |
|---|---|
| Name the folder `spill-tiles`, which 0.4.0 deletes when a copy starts | It would also do so after `finalize`, if it is started by mistake on a node whose stored map is older than its checkpoint. That checkpoint names the tiles |
| Write a tile as a draft, which both releases delete at a start, and rename it at its first sync | It is the right meaning. But readers on other threads find a tile by its path, and one that misses it counts it as damaged. The simulator's disk would not test that |
| Delete them when a node is told to stop | It does not cover a kill, and makes a planned stop wait for the disk |

**Test.** `TileDiskTest.aTileThatNoCheckpointCanNeedIsGoneOnceItsFolderHasBeenOpened` is expected to fail. It asks for the second option.
