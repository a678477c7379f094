# H14: with instances on disk, cutting out a hot key stopped the cluster, and a parent's event held up other rules

State: partly fixed

**Found by** a model testing scale on real processes, with the files of idle rows kept out of the page cache.

**Causes.** A donor scanned its rows until it had filled a page for the piece, which for a hot key meant all of them in one turn. A parent's event listed all its
children in one turn, and a read from disk counted as no work.

**Fix.** A page of a donation ends after four chunks. Children are listed in slices, and a read from disk counts as 128 steps.

**Test.** `MemoryUseTest.aParentsEventReadsOnlySomeChildrenFromDiskInATurn`. On real processes, the other rule's latest alert came after 1.1 s while 300,000 children
were reported.

**Left.** The hot key's half is not shown to be fixed, and has no test. Its one run on real processes failed: nothing stopped being accepted, but alerts were up to 64 s late.
That machine had a load of 60 to 90, and the controller never cut the key out, so the run says little either way. Each piece still scans the whole donor.

**Cost.** A donation takes more round trips. Not measured.
