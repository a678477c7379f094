# N6201: after a stall, some sources had bounds of half a second

State: fixed

**Found by** counters in the sieve, on 12 cores. After a pause of 10 s, passes had late bounds of up to 500 ms and read 2.5 events for each that they settled.

**Cause,** from reading.

- A source that doubts its lane asks other nodes for the directory, and took their answers as readings of the clock. Those were not corrected for their wait in a busy node. Each also made the lane's exact answer to an earlier question useless, and counted as a retry.
- After a minute's silence, drift would explain a reading that is 75 ms slow. So such a reading was used at once.

**Fix.** A node corrects the directory's reading for its wait, and an emitter ignores one that was slow all the same. Only 2 s of a silence count as an excuse for a slow reading.

**Test.** `DirectoryTest.aReadingThatWaitedInANodesQueueWidensNoBound` and `SlowReadingsTest.evenIfDriftCouldExplainASlowReadingAfterSoLong`. Both fail without the fix. The node's correction has no test.

**Cost.** After a long stall, more sources wait up to 3 s for a quick reading.

**Left.** Late bounds after a pause of 10 s are still 40 to 170 ms, where drift explains 15. That costs CPU, and no verdict.
