# N8553: on a full disk, tiles were neither mended nor folded

State: fixed

**Found by** a model that read the code. Tests of the classes confirmed both, and no cluster was run.

**Cause.** A mend overwrites a few sectors, but asked for room as if it added them. With the disk at the controller's reserve, one flipped bit so cost the copy its state.
And a fold needed as much room as a new tile. So a disk that tiles had filled could not be freed of the rows that had left them, while one row kept each file.

**Fix.** A write asks only for what lies beyond the file's end. A fold may use the 256 MiB between the level at which new tiles stop and that at which events do.

**Not used.** Folding down to the level of repairs. The old files stay until the next checkpoint, so folds could then stop events for a while.

**Tests.** `TileDiskTest.aTileOnAFullDiskCanBeMendedButNotGrow` and `TileSetTest.aDiskThatTakesNoNewTilesIsFreedOfTheRowsThatHaveLeft` failed before.

**Left.** A file system that copies on write needs room for a mend all the same.
