# N105: a leader's drifting clock still shortened timers

State: partly fixed

**Found by** a model that checked the promises on real processes. The leader's monotonic clock ran 400 parts in a million fast, and the others as slow. 83 to 152 orders that were settled just inside 20 s were violations.

**Cause.** Cluster time follows the median rate only as far as round trips prove it, and every trip was compared with the first. A log of the trips showed that the first had taken 100 ms, as a starting process makes it.
So nothing was proved for 25 s, and half the drift only after 70 s. The simulator's first trip is as quick as any.

**Fix.** Every pair of trips counts. When they no longer fit one rate, only the oldest are dropped, and not all.

**Test.** `ClockRatesTest.aDriftIsSoonProvedWhateverTheFirstTripWas`. The tester's scenario gave 103 false violations just before the fix, and none in one run after it.

**Cost.** The leader keeps up to 60 trips of each node.

## Slews

A sweep in the simulator showed that far more was left than the 2 to 3 ms that had been measured. It ran the leader's clock at ten rates for 2 to 30 s, and settled an order 1 to 30 ms inside its deadline.

| The leader runs fast by, in a million | Earliest settlement that was blamed, before | After |
|---|---|---|
| 500 | None | None |
| 1,200 | 4 ms | 4 ms |
| 2,000 | 12 ms | None |
| 5,000 | 30 ms | None |
| 9,000 | 12 ms | None |
| 20,000 and 83,333 | None | None |

The fastest slews were safe because a follower tells of any push of over 2 ms, which makes a `clock` gap ([N1](N1-leaders-clock-jumps-ahead.md)). A slower one pushed by less at each probe.
Followers now add up pushes that come in a row. While the sum grows the leader guesses again each second, so that timers which begin during the slew are covered too.
`LeadersDriftTest` has both, and three of its cases failed before. It costs a `clock` gap a second until the rate is proved, and only when a clock runs faster than the 1,250 in a million that bounds allow for. No message changed.

Having the leader cancel its slews by the unslewed clock was weighed. Where that clock is itself wrong, and the daemon is correcting it, this would make time wrong after every election.

**Left.** A drift of under 1,250 in a million pushes nobody. Until it is proved, time gains a few milliseconds, which is in no bound. At 500 an event 0.5 ms inside its deadline is blamed:
`LeadersDriftTest.whatItGainsUntilThatIsProvedShortensNoTimer` is expected to fail. There is no proof that this cannot be fixed.

**Tried.** With 6 ms added to every node's bound at all times, that case passed. But healthy events 12 ms apart then race, and three cases of `ClusterTimeTest` that limit the bounds failed. It was undone.

Not built: following the median clock's offset, and not only its rate, would give back what was gained, but not for a timer that ends meanwhile. A gap when a drift is proved would follow every election, since all clocks drift.
