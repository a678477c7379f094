# N105: a leader's drifting clock still shortened timers

State: fixed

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

## What is gained before a rate is proved

A drift of under 1,250 in a million pushes nobody. Until it was proved, time gained a few milliseconds, which were in no bound. At 500 an event 0.5 ms inside its deadline was blamed.

**Fix.** The leader follows the median clock's offset too, and not only its rate (`UnprovedDrift`). Each probe already holds an interval for how far cluster time is ahead of that node's monotonic clock. When an interval
leaves those before it, the difference is a proved gain on that clock. The median of these gains, the leader's own included, is taken back at once, at up to 1,250 in a million. Until then it is part of every node's bound.
So the error no longer adds up. What stays unproved is about one round trip and 200 ms of drift, and every deadline is allowed 2 ms. No message changed, so nodes of 0.3.0 follow such a leader.

| Option | Result |
|---|---|
| Add 6 ms to every node's bound at all times | The case passed, but healthy events 12 ms apart raced, and three cases of `ClusterTimeTest` failed |
| A gap when a drift is proved | It would follow every election, since all clocks drift |
| State the gain, and give it back at the 150 in a million that the allowance for drift has to spare | Built first. No violation was false, but with clocks at 500, 0 and -500, bounds were still 2.9 ms ten seconds after an election, where a test allows 1 ms. The debt also had to be passed to the next leader |
| **Take it back as fast as it is gained** | Chosen. That only brings time to the median's rate, which the allowance covers |

**Test.** `LeadersDriftTest.whatItGainsUntilThatIsProvedShortensNoTimer` and `norIfItBeginsJustBeforeTheDeadline` settle as little as 10 µs early, at up to 1,200 in a million. Five of their nine cases failed before.
`ClusterTimeTest.whatALeaderGainsBeforeItsRateIsProvedIsTakenBack` holds time to within 1 ms of its bound, either way and through a change of leader. All its cases failed before.

**Cost.** None for clocks that run alike, of which no gain is ever proved. [The bounds were measured](../clock-bounds-after-a-stall.md).

With only two nodes running there is no median, and time follows the leader.
