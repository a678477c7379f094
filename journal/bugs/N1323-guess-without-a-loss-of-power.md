# N1323: the cluster guesses the time though some clocks ran on

State: partly fixed

**Found by** seeds 6900000130 and 6900000210 of the simulator, at `f29c649f`: 2 of 250 with only kills, losses of power, suspensions and delays. Each is a `clock` gap, and no verdict is false.

**Cause.** [N490](N490-time-comes-back-10-ms-behind.md) makes the time a guess unless it is known to 2 ms. In both seeds most nodes restart while the network is slow and machines are suspended.
In the first, no witness is exact to better than 2.08 ms. In the second, the votes take 73 ms to reach the leader, which cannot wait for a prompt one, since other nodes need the time too.

With all faults, 10 of 13,500 seeds showed it. In 6000021006 both nodes restart amid jumps of their monotonic clocks, and the best witness is within 4.5 ms.
In 6000011365 two restarted voters had witnesses within 3.4 ms, and did not hear the node that still had the time.

**Tried, and taken back.** In commit `f693bc0d` the leader passed its unchecked time on to restarted nodes, and only a later leader that had nothing better guessed.
That passed 6900000210. In 83000597 and in seed 7 the leader's term ended within a second, so the guess only came later, and seed 7 then failed.
It may deserve another try. Six of those ten had a running clock behind a slow network, and were found only afterwards: 6000060956, 6000061416, 6000070223, 6000090810, 6000090982 and 6000091209.

**Not done.** The oracle once excused such guesses, which also hid needless ones. Sparing them takes timers that carry the election's error.

## A leader whose own clock kept the time

In seed 83003595 the leader had been down for under 2 s, and everything took 9 ms to reach it. Its own uptime gave the time exactly. It preferred the running clocks, which the delay put 4.4 ms behind, and so had to call the time a guess.
The election could not stay provisional, because another node had restarted too.

**Fix.** Where it would guess, a leader now runs on its own witness if that is exact, was set in the last 10 s, and lies within the trip of a running clock's vote. It is then as well off as a follower that starts to lead, which makes no guess either.
It states the running clock's error and their distance. N490 had set the uptime aside for its drift, which the 10 s bound as they do after an outage.

**Test.** The first case of `ClockKeeperTest.butNotIfItsOwnClockHasJustCarriedTheTimeExactly` and the seed failed before. The seed has no excuse now.

**Cost.** An error that the node had before its restart stays in the time, as it would have with no restart.

**Left.** A leader with no exact witness of its own still guesses. `ClockKeeperTest.orIfAnotherNodeNeedsTheTimeFirst` shows that guess, and demands it, since the time could be wrong without it.

The first seeds passed for a while only because other changes had given them other histories. Seed 6900000130 failed again at 42ad67bd, and is now this bug's expected failure.
Its log shows the first cause: all six nodes had lost the time to kills and suspensions on a slow network, and the best witness was within 8.96 ms, where 2 ms is needed.
With those faults, 600 new seeds showed it three times at 18d8358e, and once among the changes for 0.4.0.
