# N6401: a node blamed its disk for a tile that it had deleted itself

State: fixed

**Found by** a model, in the first runs of tiles on real nodes. No release has it.

**How it showed.** After a move, the log said that the disk had damaged a new file of idle instances.

**Cause.** A copy that closed deleted the tile that another thread was still writing. That thread made the file again, with a hole, and read it back.

**Fix.** A tile whose job is still running is left to the next sweep of strays. Saying nothing if the file has gone was tried first, and missed the file that was made again.

**Test.** `TileSetTest.aTileThatIsGivenUpWhileItIsWrittenIsNotCalledDamagedAndGoesLater`. It fails without the fix.

**Cost.** Up to a few tiles stay until the copy's next checkpoint.
