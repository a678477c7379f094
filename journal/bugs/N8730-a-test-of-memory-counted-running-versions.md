# N8730: a test of the heap that edits take counted the versions that still ran

State: fixed

**Found by** CI, twice: `EditsAndMemoryTest.aNodeKeepsNoOldProgramAndNoLinesOfAVersionThatHasStopped` measured 14,481 and 14,756 bytes for each version, where it allows 12,288. It had failed once before, and that was put down to dead space in the heap.

**Cause.** The test's. It subtracts the heap after 10 edits from that after 34. A node keeps its last two programs, each with the lines of the versions that ran when it was built. How many did depends on when the controller happened to stop old ones.
The older program had 61 such versions at both measurements in a build that passed, and 51 and 61 in one that failed. Bisection led to a commit that only polls for a checkpoint sooner, which shifted those stops.

**Wrong guesses.** That the day's changes to races asked for the lines of stopped versions: the same four places made lines in both builds, about as often. And that a shard held on to an old program.

**Fix.** Before each measurement the test edits another file twice, so both programs have only the newest versions. The bound and the ten rules' edits are the same.

**Test.** It now measures 11,439 to 11,445 bytes on three builds, two of which have that commit. With a planted bug that makes the lines of stopped versions, it measures 62,759, and fails.

**A second reader,** a model, found that the two further edits hide a leak that only an edit of the same rule causes. So the heap is also bounded just after the edits, at 20 KiB, which allows for the timing. That measures 12,160 bytes, and 63,268 with such a leak planted.
A leak of that kind of under 8 KiB a version would pass. The reader also noted that ten average versions explain only about half of the excess. The extra ones are the oldest, which have the most successors spliced in, but their size was not measured.
