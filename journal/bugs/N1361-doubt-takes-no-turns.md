# N1361: work on bindings in doubt is not cut into turns

State: open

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

**Test.** `DoubtInTurnsTest.soItDoesIfTheCloseWasDropped` is expected to fail.
