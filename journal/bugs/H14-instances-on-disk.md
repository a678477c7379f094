# H14: with instances on disk, cutting out a hot key stopped the cluster, and a parent's event held up other rules

State: partly fixed

**Found by** a model testing scale on real processes, with the files of idle rows kept out of the page cache.

**Causes.** A donor scanned its rows until it had filled a page for the piece, which for a hot key meant all of them in one turn. A parent's event listed all its
children in one turn, and a read from disk counted as no work.

**Fix.** A page of a donation ends after four chunks. Children are listed in slices, and a read from disk counts as 128 steps.

**Test.** `MemoryUseTest.aParentsEventReadsOnlySomeChildrenFromDiskInATurn`. On real processes, the other rule's latest alert came after 1.1 s while 300,000 children
were reported.

**The hot key's half** was not helped by shorter pages: alerts were 97 s to 112 s late on real processes, and some pieces never got their state. With the instances in memory it was 7.7 s. A trace of each copy's phase showed three causes.

| Cause | Fix | Latest alert |
|---|---|---|
| Every piece had its donor read all its idle rows, since rows are in no order of positions | The top 16 bits of each cold row's position are listed in sheets, which are on disk too (`Whereabouts`). A snapshot of a range skips the pages that have none in it. Narrow pieces now run after about 10 s | 112 s and 52 s |
| The donor of a wide piece gave it a third of its thread, and spent the rest on the hot key. Its turns took seconds, and the receiver often shared a thread with the other donor | A donor that is late rests eight times as long as it works, while a piece fetches from it | 30 s, with the next |
| After 4 s without a page, a transfer started again from nothing | Both sides wait 0.1 s longer for each page so far, up to 20 s | |

Each figure is one run of the first script, with three nodes and the load on four cores of a busy machine.

**Dropped.** The first list of positions was in memory. It took 2 bytes for each idle instance, and so broke the limit of 5 that `MemoryUseTest` holds them to.

**Tests.** `MemoryUseTest.theStateOfOnePositionIsGivenWithoutReadingEveryOtherFromDisk` and `SlowTransferTest.aLongTransferDoesNotStartAgainAfterFiveSilentSeconds` failed before. `piecesOfAStateOnDiskHaveEveryInstanceBetweenThem` checks that no row is skipped wrongly.
The longer rest has no test, since simulated turns take no time.

**Cost.** About 3% more disk for small idle rows, 32 KiB for each copy that has any, and a hash of each row's keys when its page goes to disk. A donor that dies late in a long transfer is given up after 20 s instead of 4.

**Left.** The cut now ends, but alerts wait for one reading of the shard's idle rows: 30 s for 330 MB there, so the first script, which allows 15 s, still fails. Until the widest piece has its state, only the donor covers those positions,
and it still takes the hot key's events too. It would have to drop the positions of pieces that are live, which means a copy whose range changes, in its timers, checkpoints, digests and the map.
`SlowTransferTest.aDonorIsRelievedOfOnePieceWhileAnotherStillFetches` shows that, and is expected to fail.

[Tiles](../tiles.md) do not help the first script, whose rules keep texts and so stay with the engine. At `c961117a` it fails on eight cores, beside two other clusters on the same disk: 202 of 400 probes were reported, the latest after 57 s. The hot key was never cut out, and two copies showed as busy. That is worse than the 30 s above, and why was not traced. Since then the idle pages have left RocksDB, and the balancer has changed. Its control ran only on three crowded cores, where it failed too.
