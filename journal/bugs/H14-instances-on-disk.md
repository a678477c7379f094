# H14: with instances on disk, cutting out a hot key stopped the cluster, and a parent's event held up other rules

State: partly fixed

**Found by** a model testing scale on real processes, with the files of idle rows kept out of the page cache.

**Causes.** A donor scanned its rows until it had filled a page for the piece, which for a hot key meant all of them in one turn. A parent's event listed all its
children in one turn, and a read from disk counted as no work.

**Fix.** A page of a donation ends after four chunks. Children are listed in slices, and a read from disk counts as 128 steps.

**Test.** `MemoryUseTest.aParentsEventReadsOnlySomeChildrenFromDiskInATurn`. On real processes, the other rule's latest alert came after 1.1 s while 300,000 children
were reported.

**Left.** The hot key's half is not fixed: shorter pages were the wrong guess, or too little. Both runs on real processes failed, on a machine with a load of 60 to 90.
In the one that cut the key out, alerts were up to 103 s late, and three pieces were still fetching their state at the end. In the other no cut was made, and alerts were 64 s late,
so the load explains a part. Each piece still scans the whole donor, since rows are not stored in the order of their positions.
`MemoryUseTest.theStateOfOnePositionIsGivenWithoutReadingEveryOtherFromDisk` shows that, and is marked as expected to fail.

It was run once more, on four cores of a shared machine. All 400 probes were reported, the latest after 97 s. The control, with the same cut in eight and the instances in memory, gave 7.7 s.
So the disk is the cause, and the cut does get on: 15 of the 16 new copies ran at the end. By reading, each of them has its donor read all its idle rows from disk, on the thread that checks, and four at a time.
Giving donations a smaller share of that thread would only put off the relief of a donor that is overloaded already. One scan must serve all the pieces, which needs their pages staged on disk, since they fetch at their own pace. That was not built.

**Cost.** A donation takes more round trips. Not measured.
