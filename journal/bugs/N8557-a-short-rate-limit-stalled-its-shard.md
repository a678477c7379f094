# N8557: a rate limit whose window is within the error bounds stalled its shard

State: fixed

**Found by** a model tester, with no fault.

**How it showed.** One key has 500 requests a second from three bridges, under `at most 200 times in any 100ms`. An unrelated rule's alerts were 42 s late after 70 s, and no rule was named.

**Cause.** The form keeps the last 200 times in variables, and ends the instance 100 ms after the last. With bounds of 50 ms that timer may fire before each event, so replays followed every length of history: 335 steps and 6 ms for each event.
A step counted as one whatever it packed, so a turn took many seconds.

**Fix.** The races of this form are not replayed at all. A failure shows N + 1 events within T, and stands only if that holds by more than their bounds. Then no timer can have fired among them, and whichever came last has failed. The first form of this gave [false violations](N8559-a-guard-on-time-ignored-alike-racers.md).
That also makes violations of `a or b at most N times in any T`, whose large races gave only suspects. A text that has been replaced is replayed from the edit on, since its timer then decides whether it goes on. A stretch ends at that edit, so verdicts do not depend on batches.

For all other rules, a turn of replays is now shorter by the number of variables.

| Option | Why not |
|---|---|
| Only weigh steps by their variables | The rule would be suspended, in plain use |
| Forget the variables of a rule that has many, beyond a few scenarios | They never become known again, so a key that stays busy would give only suspects after one outage |
| Let the timer come 4 s late in replays | A replay would then find races that the search for bindings does not, so verdicts would depend on which are picked |

**Tests.** Both cases of `CostOfRacesTest.aSlidingCountIsJudgedByItsMarginAlone` failed before. `EveryTruthPropertyTest` now has such rules, also across an edit, and passed 2,500 seeds of them.

**Left.** `distinct`, and written machines with many variables, still pay for such a timer, but only in their own turns. A limit whose window is under twice the bounds can only give suspects.
