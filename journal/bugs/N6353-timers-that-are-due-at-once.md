# N6353: the brute-force check does not confirm one violation of timers that are due at once

State: fixed

**Found by** `EveryHistoryTest` with `-Dseeds=1 -DfirstSeed=640844`, in the rows `ANY, RACES` and `ANY, ALL`. It was the only seed of 1,500 new ones that failed. It fails without [the short cuts for races](../untried-races.md) too.

**How it shows.** An event with a bound of 21 ms enters a state whose deadline is `at t + 10s`, and `t` is 0. That timer leads to another like it, which fails. The engine reports a violation 1 ms after the event. The check finds no failure that is certain there.

**Cause.** The check, and not the engine. Its grid has a few moments around each tick, and a deadline between two moments counts at the later. In the history where the event comes at a tick's last moment, the failure is 1 ms later, and so counts only 5 s on. That is too late to confirm the violation.

**Fix.** After a tick's last moment the check also counts the failures of timers that fire before the next would be. It does that on copies of its histories.

**What failed.** A first patch moved the histories themselves on. Rules with windows keep only a sample of them, which that thinned once more. So one more failure passed for certain, 222 for 221, and the share of `WINDOWS, OPEN_GAP` fell from 55.66% to 55.41%.
That was taken for a real failure that the engine misses. With copies it is 123 of 221 again, the other 41 rows have the patch's counts, and no floor changes.

**Test.** `EveryHistoryTest.aFailureJustAfterTheLastStepConfirmsAViolation` has the seed.
