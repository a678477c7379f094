# N105: a leader's drifting clock still shortened timers

State: partly fixed

**Found by** a model that checked the promises on real processes. The leader's monotonic clock ran 400 parts in a million fast, and the others as slow. 83 to 152 orders that were settled just inside 20 s were violations.

**Cause.** Cluster time follows the median rate only as far as round trips prove it, and every trip was compared with the first. A log of the trips showed that the first had taken 100 ms, as a starting process makes it.
So nothing was proved for 25 s, and half the drift only after 70 s. The simulator's first trip is as quick as any.

**Fix.** Every pair of trips counts. When they no longer fit one rate, only the oldest are dropped, and not all.

**Test.** `ClockRatesTest.aDriftIsSoonProvedWhateverTheFirstTripWas`. The tester's scenario gave 103 false violations just before the fix, and none in one run after it.

**Cost.** The leader keeps up to 60 trips of each node.

**Limits.** Until a drift is proved, time gains about as much as the quickest trips are uncertain, which was 2 to 3 ms under load. That is in no bound, though it is about the least that a deadline is allowed.

`LeadersDriftTest` shows it, and is expected to fail. At 500 parts in a million an event 0.5 ms inside its deadline is blamed. After 2 s at 5,000, so is one 3 ms inside.

**Tried.** With 6 ms added to every node's bound at all times, both cases passed. But healthy events 12 ms apart then race, and three cases of `ClusterTimeTest` that limit the bounds failed. A faster slew could still outrun it. It was undone.

Not built: following the median clock's offset, and not only its rate, would give back what was gained, but not for a timer that ends meanwhile. The leader could also cancel its own slews by the unslewed clock, which leaves only true drift.
