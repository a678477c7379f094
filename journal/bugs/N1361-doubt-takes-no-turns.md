# N1361: work on bindings in doubt is not cut into turns

State: fixed

**Found by** a model tester's script, in which an account with 400,000 holds has its `close` dropped. With two other heavy scripts on three cores, another rule gave no alert for 180 s. No node died.
Alone the script passed, with a shard 21 s behind in `Cases.review`.

**Cause.** The drop gives each hold a case. `Tracker.reviewCases` passes every case that is due in one loop, and counts no steps, so the rule is never interrupted and its shard's other rules wait.
One engine with 40,000 holds and turns of 100 steps, once, on busy cores:

| The holds time out after | Turns | Steps counted | Longest turn |
|---|---|---|---|
| An accepted `close` | 3,334 | 360,000 | 12 ms |
| A dropped one | 1 | 0 | 660 ms |

The drop itself took one turn of 1.3 s. Each of three later advances, over three minutes of event time with a dismissal, took one of 0.7 to 0.9 s.
That fits the 21 s. It was not shown to explain all of the 180 s.

**Tried, and not kept.** In 14 lines, `RowEngine.reach` reviewed one case at a time, counted 64 steps for each, and stopped when the turn was used up.
One warm engine with 40,000 holds and the cluster's turns of 65,536 steps, in CPU time, on busy cores:

| Work | Longest turn today, four runs | With the change | Steps then counted for each hold |
|---|---|---|---|
| The drop | 247 to 411 ms | One turn still, of 326 to 485 ms, in four runs | 0 |
| The timeouts | 240 to 452 ms | 79 turns, of at most 12 ms, in three runs | 128 |
| The timeouts, if another account's `close` comes before the advance | Not measured | One turn, of 563 ms, once | 0 |
| The next 160 s | 239 to 349 ms | 79 turns, of at most 68 ms, in four runs | 128 |

- The longest turn is no shorter. The drop is not cut, and nor are the reviews that an event, a timer or a notice sets off.
- It risks a loss where there is now a delay. `RuleShares` suspends a rule that falls 30 s behind and takes over 100 steps for each instance, and these reviews count 256. That follows from the code, and was not run.

**Fix,** of the reviews. `Reviews` can stop between any two cases, as their result does not depend on when time is advanced. `Timers` runs it before each timer, each event that doubt may concern, each notice and each advance, so the hooks that follow find nothing due.
A review uses up 64 steps of the rule's turn, and is left out of the count by which rules are suspended.

**Test.** In `DoubtInTurnsTest`, `soItDoesIfTheCloseWasDropped` failed before. Its neighbours cover the third row, and the count. `GapsPropertyTest` compares verdicts with the brute force, in turns of 1 to 32 steps.

**Cost.** A rule with many cases now falls behind alone, where it held its shard. Not timed.

**Fix,** of the rest. Work on many bindings is now a `Chore`, which can stop between any two. While the engine takes a parent's event or a notice, `Chores` collects the passes that it would have made, and the rule does them in order, in turns.
The rule takes no other input meanwhile, so the passes see what they saw before. That covers a parent's event that is dropped or in doubt, a dismissal, the release of what a gap held back, a gap that is told late, and the end of a doubt.
These steps are not counted towards a suspension either.

**Its test.** `theDropItselfTakesSeveralTurns` failed before. Three new cases count the turns of an accepted event in doubt, a dismissal and a release. `GapsPropertyTest` and 240 seeds passed.

**Left.** A notice to a rule with look-ups, and a parent's timer that is in doubt, still take one turn. So does listing the keys of stored cases, which costs far less than visiting them.
The turns were counted and not timed, and the first script has not been run again.
