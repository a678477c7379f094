# L23: a killed process's spool vanished during a partition

State: open

**Found by** a model checking the promises under faults. It was seen once, with 101 events, which became a gap. It did not recur in 438 processes.

**What was read.** A spool is deleted in four places: when its source has closed, when the lane rejects it as invalid, when its header is damaged, and when no cluster has claimed it for 7 days. The last three log a warning, and
no node logged one. The source stayed open, so it was not the first. That points to a process outside the test: others on that machine shared the spool folder, and some tests run nodes with false clocks.

**What was changed.** An adopter of another cluster compared a file's time with its own wall clock, so one that was 7 days ahead deleted a spool at first sight. It now reads both times from the file system.
That this was the cause is a guess, and no test shows it.

**Left.** A step of the host's own clock by 7 days still expires the spools that no adopter has recognised.
