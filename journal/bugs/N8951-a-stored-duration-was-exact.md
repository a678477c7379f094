# N8951: stored durations, and timers' guards on `time`, were taken as exact

State: fixed

**Found by** a model tester, on real processes, with no fault.

**How it showed.** Each of these was a violation, though the bounds allow times that keep the rule:

| Rule | Stamped |
|---|---|
| `set took = time - since`, and later `if took > 1s fail` | 1.01 s, give or take 0.1 |
| A sum of such durations | Five of 0.24 s, against 1 s |
| `after 1s if time - t > 500ms fail` | 0.51 s |
| `time - t > 3 * took` | 0.9 s, against three of 0.2 |

**Cause.** Only an event's guard that read `time` itself was weighed, and only by the bounds of that event and of one stored time.

**Fix.** In such a rule [each variable that is set from the time has a range](../times-as-ranges.md), which the replays carry from step to step. Guards, timers and computed deadlines go by it.

**Tests.** `MeasuredTimesTest`, and `MeasuredTimesPropertyTest`, which failed for each of its rules before and passed 1,500 seeds of each.

**Cost.** Such a rule replays each event, and keeps a record beside each instance that an inexact step has changed. The errors of a sum add up, so a total of many short durations gives suspects well past its limit.

**Left.** An instance from before the upgrade has no ranges, so a duration that it has already stored still counts as exact. So does one whose doubt has been dismissed.
