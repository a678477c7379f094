# H10: at three times capacity nothing is checked for long stretches, and recovery takes over a minute

State: open

**Found by** a model that stress-tested real processes: 40% to 62% of capacity was checked, none in the worst 10 s, and the lag was still 40 s at 75 s after the end.
No violation was false.

**Cause.** By reading: `Admission` lets the log run 5 s of event time ahead of the shards, which at three times the rate is 15 s of work.

**Why it is open.** No fix was tried. The window should shrink to what the shards take in within a few seconds, but a window that is too small starves them. Tuning that needs
eight quiet cores, and the machine was shared at a load of 60. The changes for [L8](L8-heap-under-overload.md) may have moved the figures, which were not measured again.

**Test.** `AdmittedWorkTest`, marked as expected to fail. It passes at half of capacity. At three times, the simulated cluster
also checks only a tenth to a quarter of its capacity, which the window alone does not explain, and which was not traced.
