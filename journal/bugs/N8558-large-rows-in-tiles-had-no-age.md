# N8558: large instances in tiles counted as under a minute old

State: fixed

**Found by** a model tester, on a real cluster.

**How it showed.** With keys of 300 bytes, `status` gave 221,910 of 400,000 instances an age of under a minute, though none was that young.

**Cause.** Ages in tiles come from 16 sampled rows of each, which stay in memory. Rows of over 256 bytes were never sampled, and rows without samples are dated now. The balancer got no positions for them either.

**Fix.** A tile of large rows has fewer samples, in the same 4 KiB, and at least one. The format is the same.

**Test.** Two cases of `TileSetTest.rowsOfAnySizeHaveSamples` failed before.

**Left.** A row of over twice its tile's mean size is still no sample, and takes its age from the others.
