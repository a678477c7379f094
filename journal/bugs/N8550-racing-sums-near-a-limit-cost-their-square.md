# N8550: racing sums near a limit cost their square, and the rule was suspended

State: fixed

**Found by** a model tester's scripts.

**How it showed.** Two sources sent 20,000 payments for one key, all within each other's error bounds, and the total crossed its limit. The rule fell behind and was suspended, so the violation never came.
A busy balance that no order could overdraw stalled likewise, after an outage had widened the bounds.

**Cause.** For each sum, the engine asks whether another order of its racers has a failure that the trace lacks. That takes a step for each racer. One look at twice as many events could answer for half of them, but only if all of those together stayed short of the limit.
Within two races of the limit every sum paid in full: 4,000 sums took 7.7M steps. A failure was also weighed against each of its racers, however far beyond the limit it was.

**Fix.** Three short cuts, each of which gives the answer that the long way gives.

| Case | Short cut |
|---|---|
| The limit is beyond this race, but not beyond two | `HiddenCrossings` looks again, up to four times, and each time reaches a sixth as far |
| The sums all go one way, and share one limit | Those that fit in the trace's order fit in every order. The limit is found by bisection, and checked at both sides for each sum |
| A failure is far beyond the limit, and all totals are far from an overflow | `Spreads` bounds the racers' effect from running sums of their sizes |

The looks that remain now use up the rule's turn, and do not count towards a suspension.

**Wrong guess.** After failed looks, the next sixty-fourth of the race at first made none. That was itself a square where the limit lay a few sums ahead, as `CostOfRacesTest` showed. The pause now grows by one at each failure.

**Test.** In `CostOfSumsTest`, 4,000 sums now take under 80,000 steps. Four of its five cases failed before. The fifth passed since its looks were not counted.
The old and the new code gave the same verdicts on 1,500 random races of 40 to 540 sums, under ten kinds of guard.

**The balance still fell behind,** at 85 steps an event. A race that is too large to try may leave any instance, and so also a fresh one, which is at the limit. For that one each group of 61 events took a look at thousands.
The first 64 now go first: what they can do, all can. `andOneThatSomeOrderMayOverdraw` took 102,000 steps before. One engine with the script's load went from 48 steps an event to 2.

**Left.** Each failure within a race's reach of the limit still costs a look for each racer. So do sums of both signs, or with different limits, that are that near. The latter count towards a suspension.
