# N3403: a Java tag's number can come to stand for another source's tag

State: open

**Found by** `RecentTagsTest.noThreadGetsAnothersGiver`, which failed twice on crowded cores. It has not been seen on a
cluster.

**Cause** (read). A number stands for a tag only while it is among the process's last 32,768. Once it has left, a tag of
another source whose time is within a few nanoseconds can get the same number. Whoever still holds the first then names
the wrong source, so a race may be taken for settled.

**Tried.** Nothing was built. Never giving out a number below the highest that has left its slot would close it. But a
busy process would then lose the source of every tag that it parses a moment late.

**Test.** That one, which is expected to fail now and then.
