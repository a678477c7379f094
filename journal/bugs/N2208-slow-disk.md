# N2208: logs keep returning to a slow disk

State: partly fixed

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/durability/logs_keep_returning_to_a_slow_disk.py`.

`logs_keep_returning_to_a_slow_disk.py`. **Late alerts. One ordinary fault.**

One node of three takes 0.4 s for each `fdatasync`. In 3 of 3 runs, logs left it 18 or 19 times in 100 s, and alerts took about 1.8 s at the median
and 2.5 to 2.7 s at p99. In the two runs that watched `status`, it held a log 97% of the time from the 30th second on. The control had 0.8 s at p99.

**Cause.** `Handover.leavesBadDisk` tells the controller nothing. `LogSpreader` moves a log back within a second if no emitter is connected to it, which is every log of a cluster
that is fed over HTTP. The move does not test the disk, and `FailoverBackoff.patienceWithDisks` then keeps the log there for up to 9.6 s. With syncs of 2 s the moves fail, but are tried every
two seconds for ever. Each move of the verdict log adds a segment to the map for 30 days, and two open files (N2205).

**Fix.** A node times the small write with which it already probes its disk, and its heartbeat says if that took 0.3 s. While two other disks are fast, the balancer does not trust that node. `LogSpreader` now asks that too.
It gets no minutes of doubt, as a slow node does, since a probe shows a slow disk even when it is idle.

**Test.** `SlowAnswersTest.logsStayOffASlowDiskUntilItHasRecovered` failed before. The script and its control pass: the slow disk held no log, and p99 was 0.8 s.

The test first ended by wanting a log back on the recovered disk. That failed after a merge: the three logs lay evenly on the other three nodes, so nothing had a reason to move. It now slows a second disk, and wants the recovered node to take both a primary and a backup.

**Cost.** The balancer avoids such a node for shards too.

**A disk that is slow only under a log's load** passes the probe as soon as its logs have left. `SlowDisks` now counts how often a disk has lost all its logs while it was slow. From the second time it is avoided for two minutes, and twice as long after each further time.
A disk that only fails a probe under full load keeps its logs, and so has no such record.

That alone changed nothing in the test, and my guess of a log that bounced was wrong. The balancer had put the verdict log on both slow disks, and a log leaves a slow disk only if its other one is fast. So it lay there for all 90 s.
A log without connected sources now leaves two distrusted nodes, and takes no distrusted backup along when its primary moves. With only the first of those, the disk held a log for 10.3 s, where the test allows 9.

`SlowAnswersTest.logsStayOffADiskThatIsSlowOnlyUnderThem` was expected to fail, and passes.

**Left.** A log with connected sources stays on two disks that are both slow, since under full load an idle disk always seems faster. `SlowNodeTest.aLaneWithSourcesLeavesTwoSlowDisks` is expected to fail.
