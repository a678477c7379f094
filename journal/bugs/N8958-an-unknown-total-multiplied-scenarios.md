# N8958: a busy sum that can end its instance took up to 200 steps an event

State: fixed

**Found by** a model tester, on real processes. A like rule was suspended once.

**Cause.** After one race that is too large to try, the total is unknown. Any sum may then cross the limit and end the instance, and the next starts a known total. So each event added a scenario, and each small race tried its orders in all of them.

**Fix.** A scenario is joined to one that differs only in not knowing its variables. That one has all its outcomes, so no verdict changes for the worse. Rules with parents are left as they were, since a child must work out the same for its parent as the parent does.

| Option | Steps an event, at worst, of nine mixes of bounds |
|---|---|
| As it was | 75 |
| Forget the variables beyond 16 scenarios, as [for timers](N8555-an-unknown-timer-multiplied-deadlines.md) | 58 |
| **Always join** | 28 |

**Wrong guess.** Evenly spaced events did not show it. It takes bounds near the distance between events, so that most races are small enough to try and a few are not.

**Test.** `CostOfSumsTest.aSumThatEndsAnUnknownTotalTakesAFewStepsToo` took 77 steps an event before, and may now take 45.
