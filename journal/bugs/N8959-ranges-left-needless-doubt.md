# N8959: the ranges of N8951 made suspects of certain violations

State: partly fixed

**Found by** a model tester, in an attack on the fix of [N8951](N8951-a-stored-duration-was-exact.md). All three were violations before that fix.

| How it showed | Cause | Now |
|---|---|---|
| A quota for each fixed period. One request 10 ms after a boundary made suspects of that key's failures in every later period | The stored period stayed one of two, whichever line was taken. Each event added a scenario, until they were blurred for good | A guard narrows the ranges that it tests. The limit on scenarios is 512 again, as for other rules |
| A total with an idle timer that tests the time. All 50 failures of a busy key were suspects | Events that store the time no longer counted as alike, so their race was too large to try | They do again. A step takes its rounded bound, which covers racers with even bounds. Uneven ones are [tried](N8955-a-like-racer-takes-the-steering-step.md) |
| A leaky bucket at four times its limit | Each interval adds both its bounds to the range, though one ends where the next begins | Open |

**Tests.** `MeasuredTimesTest.aGuardNarrowsTheRangeThatItTests` and `likeEventsThatStoreTheTimeStillRaceFreely`. The property test passed 1,000 seeds of each rule, and as many with denser races.

**Cost.** Each step now counts as off by at least 2 ms, and a bound of 50 ms as 67.

**Left.** To cancel the errors of adjoining intervals, a variable would have to be a sum of its steps' unknown errors, and not a range. `theErrorsOfAdjoiningDurationsCancelOut` is expected to fail.
