# L23: a killed process's spool vanished during a partition

State: open

**Found by** a model checking the promises under faults. It was seen once, with 101 events, which became a gap. It did not recur in 438 processes.

**What was read.** A spool is deleted in four places: when its source has closed, when the lane rejects it as invalid, when its header is damaged, and when no cluster has claimed it for 7 days. The last three log a warning, and
no node logged one. The source stayed open, so it was not the first. That points to a process outside the test: others on that machine shared the spool folder, and some tests run nodes with false clocks.

**What was changed.** An adopter of another cluster compared a file's time with its own wall clock, so one that was 7 days ahead deleted a spool at first sight. So did a step of the host's clock. Within one boot, the monotonic clock must now agree
(`ProcessTest.anotherClustersSpoolIsLeftUntilItIsAWeekOld`, which used to age the file by the wall clock alone).

**Left.** That this was the cause is a guess. There is no reproduction, and so no test that is expected to fail.
