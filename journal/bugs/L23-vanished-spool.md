# L23: a killed process's spool vanished during a partition

State: fixed

**Found by** a model checking the promises under faults. It was seen once, with 101 events, which became a gap. It did not recur in 438 processes.

**What was read.** A spool was deleted in four places: when its source has closed, when the lane rejects it as invalid, when its header is damaged, and when no cluster has claimed it for 7 days. The last three log a warning, and
no node logged one. The source stayed open, so it was not the first. That points to a process outside the test: others on that machine shared the spool folder, and some tests run nodes with false clocks.

**Cause.** An adopter of another cluster compared a file's time with its own wall clock, so one that was 7 days ahead deleted a spool at first sight. So did a step of the host's clock.
That this caused the one loss that was seen is a guess, but it was a way to lose events.

**Fix.** Spools no longer expire. The first fix made the monotonic clock agree, but only within one boot, and only with marks of its own. Even a true week shows only that nobody has adopted a spool, and not that its cluster is gone.

**Test.** `ProcessTest.anotherClustersSpoolIsLeftForItHoweverOld`, which replaces the test of the expiry. It ends by having the right cluster adopt the spool.

**Cost.** The spools of a cluster that is gone stay until someone deletes them, or until a reboot if they are in shared memory. Adopters warn of them once an hour. An adopter of an earlier release on the same host still expires them.
