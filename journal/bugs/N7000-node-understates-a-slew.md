# N7000: the Node client measured a slew as less than it was

State: fixed

**Found by** CI, on a commit that it had passed before. `ClientSettingsTest.aSlewWhileTheAgentIsDownIsNotedBesideTheEvent` got a doubt of 236 ms for a slew of 250.

**How it could show.** An event's clock bound was too narrow while a time daemon slewed the clock and the agent or the cluster was away. That can turn a race into a false violation. None was seen.

**Cause.** Node has no unslewed clock, so it compares the monotonic clock with the thread's CPU time over a spin of 1 ms. It timed the call that makes the kernel update that count, but not the read of the count.
A tick or a switch of threads between the two updates it again, so the spin seems to have had more CPU time than it did. The slowest of eight spins counts, which picks out just that error.

**Wrong guess.** That the test was at fault, since it reads its own two clocks one after the other. That errs by microseconds.

**Fix.** The read is timed too, through a file that stays open, and the quickest of three readings counts. A slew that is found is stated with the most that its readings can be off.

| 3,000 measurements, on a machine with a load of 50 | Before | After |
|---|---|---|
| Of a slew of 8.33%: the least | 0.13% | 8.62% |
| The median | 8.37% | 8.82% |
| Under 7.7% | 60 | 0 |
| Of no slew: taken for one | 50 | 35 |

Taking the second slowest spin, or doubling the result, would only have made it rarer.

**Test.** `ClientSettingsTest.nodeNeverMeasuresASlewAsLessThanItIs` takes the least of 500 measurements. It failed before.

**Cost.** A slew is overstated by about 5 ms for each second of it.
