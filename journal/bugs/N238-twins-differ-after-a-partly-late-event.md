# N238: twins' doubt differed after an event that was late for a part of its bound

State: fixed

**Found by** the simulator's seed 910192, after other changes had given it a new history. It was not tried on real processes.

**How it showed.** The twins' digests differed. Their verdicts could have too, as a violation in one and a suspect in the other.

**Cause.** An accepted event with a bound of 820 ms reached back into time that was judged. Its case asked the search for races whether it had a rival, which lay before the cut. One twin still held that event, and the other had let it go.

**Fix.** Such an event is also logged as late, so its case knows. An event that may have come before one of its case's late events now has a rival, whatever the search says.

**Wrong guess.** Setting only the two flags that differed left a third.

**Test.** The seed, which fails without the fix. The engine's tests keep the same events in every run, so none of them shows it.

**Cost.** None that was seen.
