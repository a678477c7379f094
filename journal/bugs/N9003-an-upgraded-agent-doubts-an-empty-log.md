# N9003: an agent that was upgraded from 0.4.0 made a gap for each empty log

State: fixed

**Found by** a tester, which is a model, on real processes, in two runs of two.

**Cause.** An empty file whose time has moved may have been written and truncated. The marks of 0.4.0 have no time, so every empty file's had moved.

**Fix.** The time of the marks' own file stands in. A log that was empty then, and is no newer, has not changed since.

**Test.** `UnseenLogsTest.anEmptyLogOfRelease040IsAGapOnlyIfItHasChangedSince`.
