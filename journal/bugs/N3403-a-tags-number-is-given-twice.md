# N3403: a Java tag's number can come to stand for another source's tag

State: fixed

**Found by** `RecentTagsTest.noThreadGetsAnothersGiver`, which failed twice on crowded cores. It has not been seen on a
cluster.

**Cause** (read). A number stands for a tag only while it is among the process's last 32,768. Once it has left, a tag of
another source whose time is within a few nanoseconds can get the same number. Whoever still holds the first then names
the wrong source, so a race may be taken for settled.

**Fix.** Each slot keeps two ranges that cover all the numbers which have left it, and gives none of those again
(`SpentNumbers`). With one range, a single tag of a wild time would spend every number up to it. A tag with no source now
takes a slot too, since its number could likewise have gained one.

Putting the source's index into the number's low bits was weighed. A source that tags every 50 ns would then run ahead of the clock.

**Test.** `RecentTagsTest.aNumberIsNeverGivenForASecondTag`, which is deterministic, and the one that found it.
The first failed before.

**Cost.** 1 MiB. A tag that is parsed to a `long` only after about 32,768 newer ones has no source, as if it had been kept
that long. If it races, the failure is a suspect. After cluster time is reset backwards, that holds for a busy process's
`long` tags until the time has caught up. Tags that stay text are not affected. Tests whose clock starts again must clear the table.
