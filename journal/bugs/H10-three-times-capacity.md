# H10: at three times capacity nothing is checked for long stretches, and recovery takes over a minute

State: open

**Found by** a model that stress-tested real processes: 40% to 62% of capacity was checked, none in the worst 10 s, and the lag was still 40 s at 75 s after the end.
No violation was false.

**Cause.** By reading: `Admission` lets the log run 5 s of event time ahead of the shards, which at three times the rate is 15 s of work.

**Why it is open.** No fix was tried. The window should shrink to what the shards take in within a few seconds, but a window that is too small starves them. Tuning that needs
eight quiet cores, and the machine was shared at a load of 60. It still shows after the changes for [L8](L8-heap-under-overload.md). In one run, three nodes and the load shared four cores, and 100,000 events a second rose to 900,000 for 30 s.
Their capacity was not measured, and that is probably over three times it. Nothing was checked for 20 s, and 40 s after the end the lag was 59 s. No alert was false or missing.

**Test.** `AdmittedWorkTest`, marked as expected to fail. It passes at half of capacity. At three times, the simulated cluster
also checks only a tenth to a quarter of its capacity, which has another cause. Every event of that test is a violation, and the verdict log is what falls behind.
The simulated nodes are about a thousand times slower than real ones, so a relay's window of 6 MiB is minutes of work for that log. It then fails over, and each failover sends the window again. With the source left running, that went on for
five minutes, until the costs were lifted and all 50,000 violations came. With one violation in a hundred the run ended by itself, but up to 110 s late. So a fix of `Admission` alone will not make this test pass.
