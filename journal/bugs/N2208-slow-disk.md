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

**Left.** A disk that is slow only under a log's load passes the probe. `SlowAnswersTest.logsStayOffADiskThatIsSlowOnlyUnderThem` is expected to fail.
Distrusting a disk for longer after each relapse would close it. That was not built, since under full load any disk fails a probe at times, and distrust moves shards too.
