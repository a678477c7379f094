# N6800: a cut inside a hot account made its shard busier

State: fixed

**Found by** a profile of the main job at full size, in which `BatchMatcher.placeExactly` took 103 ns an event.

**How it showed.** The balancer cut a range in every run, and in the profiled one inside the hot account. In a microbenchmark, such a cut left a piece that cost 1.18 times the whole range, and all shards together cost 17% more. No verdict was wrong.

**Cause.** A range was cut at the median of its steps, which can be inside the account. The account's running total cannot be shared out, so one piece still got all its events, and now placed each one exactly.

**Fix.** A cut moves to the nearer end of a key that fits in one piece. [Where the time goes](../where-the-time-goes.md#cutting-beside-the-hot-account-which-was-kept) has the figures and the other option.

**Test.** `BalancerTest.anAccountThatFitsInOnePieceStaysWholeThoughItHasTheMiddleOfTheWork`, which failed before.

**Cost.** One of two pieces may have three quarters of the steps.

**Left.** Nothing for a key that fits in a piece. A heavier one is cut inside by design, and the balancer counts steps, so it cannot tell whether that will help.
