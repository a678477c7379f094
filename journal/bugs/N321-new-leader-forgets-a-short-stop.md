# N321: a new leader forgot that its clock had stopped for 15 ms

State: fixed

**Found by** the simulator, in seed 94001481. A model traced it.

**How it showed.** A `hold` came 2 µs after a `reopen` from another source, and was a violation. It was stamped 14 ms early, with a bound of 1.6 ms on that side. The engine was right by those bounds.

**Cause.** While there was no leader, a node was suspended for 15 ms, which its uptime is too coarse to show. Its wall clock showed it, and its bound widened. 0.7 s later it became the leader.

1. A leader drops that doubt after two rounds of probes, counted from when it noticed the stop. It had heard none, but dropped it in its first answer.
2. That answer went to a node that had just started, and took its time from it. The third node had the right time, but the leader catches up only with the lower median of the others.

So the leader stayed 14 ms behind for 1.6 s, and claimed about 2 ms. One emitter believed it while another kept the old time.

**Fix.** A new leader counts the two rounds from when it began to lead. And one node is enough to catch up with, as far as the leader's own wall clock shows a stop, if that is 30 ms or less.

**Tests.** `ClockKeeperTest`, in which the first two cases failed before, and the seed. It was not shown on real processes.

**Cost.** A new leader whose wall clock has just gained keeps its wider bound for up to 0.4 s more. If a leader's wall clock is set 10 to 30 ms ahead just as another node's clock jumps ahead, cluster time moves by as much.

**Left.** Nothing is known. A stop of under 10 ms is still taken for noise in the wall clock.
