# N5300: a stall widened the clock bounds of its whole backlog

State: fixed

**Found by** a model that studied why the cluster stays behind.

**How it showed.** After all nodes were paused for 20 s, bounds were 500 ms, and a match cost three times as much.

**Cause.** `ClockHistory.confirm` counted its patience with a loose reading from the question. One that had sat out the stall had none left, so a single retry, made in the rush, sealed the backlog.
Python and Node without an agent took any reading up to 250 ms wide.

**Fix.** After a stall of over 2 s, a loose reading waits for a better one, for half the excess and at most 3 s. The agent, and so Go, shares Java's code.

**Test.** `SlowReadingsTest.theBacklogOfAStallWaitsForTheRushAfterItToPass`, and `rush_after_a_stall` in `ClientSettingsTest` for Python and Node. All three failed before.
[On real nodes](../clock-bounds-after-a-stall.md) the runs were too light to show the bug, or a gain.

**Cost.** After a stall, alerts may be up to 3 s later, if no quick answer comes.
