# N313: a leader that stopped for 15 ms stated a bound of 2 ms

State: open

**Found by** the simulator, in seed 94001481. It has not been tried on real processes.

**How it showed.** The leader's machine was suspended for 15 ms, while one of the two other nodes was restarting. For over 2 s its clock was 14 ms behind, with an error of 1 to 3 ms.
An emitter that moved to it stamped a hold 14 ms early, before another source's reopen that it had followed. That was a false violation.

**Cause,** from the probes and from reading. The uptime counts in steps of 10 ms, so `JumpWatch` can miss so short a stop. The wall clock's gain widens the bound, but `ClockKeeper.keep` drops that after two rounds of probes,
taking it that they would have shown a stop. They had. But `catchUp` takes the lower median of the claims, and of two claims one was the restarted node's, which had just been given the leader's wrong time.

**Design,** not built. Keep the wall clock's gain in the bound for as long as any fresh claim is ahead of the leader. And do not count the claim of a node whose time was set since the stop, as it only repeats the leader's.
It needs many fresh seeds, since one node whose clock has jumped ahead must not widen every bound.

**Test.** The seed, in `seeds.csv`. It has no scripted test, so another change may hide it.
