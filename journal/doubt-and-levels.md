# Changing verdicts while twins run two releases

**The problem.** Release 0.3.0 changes a dozen verdicts of rules with windows and look-ups, and stores more with each window. During a rolling upgrade a shard's twins may run 0.2.0 and 0.3.0.
They publish under the same IDs, load each other's checkpoints, and compare digests.

| Option | Why it lost or won |
|---|---|
| Fix at every level | One step would be a violation from one twin and a suspect from the other. Digests would differ, which is reported as a bug. And 0.2.0 reads the flag for a window's new fields as doubt |
| Fix only versions that start at level 2 | A running rule would stay wrong until it was edited |
| **Decide by the level at the event's time** | Each fix is one test of `RuleVersion.isAtSecondLevel` |

What is new in a window's stored head is a tail, behind a flag. Below level 2 nothing is put in it, not even in memory, or verdicts would depend on when a binding was last saved.
For the same reason, a gap renews a doubt by the level at which that doubt would have ended, and not by the level at which somebody asks.

Two fixes hold at every level. [N2808](bugs/N2808-window-misses-a-race-with-a-judged-event.md) already differed between twins, and a field that [was never copied](bugs/N2817-wrong-values-in-alerts.md) is only left out of evidence.

**The check.** The engine of c0e276ff and the new one ran 24,000 slices of `EveryHistoryTest` at level 1, with restarts. Their encoded verdicts and their digests were all equal.
