# Lengthening a timer in place

An edit that lengthens a timer which fails should apply to live instances, with deadlines that count from the same entry. It is not built: such an edit makes a new version.
These designs were weighed by reading the code, and none was run.

| Design | Against |
|---|---|
| A deadline is a function of the entry and of a list of edits | About 60 places read a fixed duration. Rows, rings and digests derive deadlines from it, and twins hear of an edit at different times |
| Rewrite every row at the edit | A pause as long as the state is large, also for rows on disk. What races and gaps keep must be rewritten too |
| Splice in one more state | The evidence shows one more deadline, and an instance that outlives the old duration leaves the sieve |

The last is the smallest. The state keeps its first duration, and gains a first timer line: if the edit is in force, go to a copy of the state that waits for the difference. That is an
ordinary machine, as `Splicer` makes for other edits. It needs:

- room in `mostStates`, which sizes arrays once, and so a limit on the number of such edits that `apply` must enforce;
- a flag in the stored change, since an older history must still link to a new version;
- doubt from gaps to be widened at the edit. `Presumption.endNs` and the marks' ends follow from the old lifetime, so doubt would end while a hidden instance still lives, and a false violation could follow;
- the same for `WindowPlan.quietLifeNs`, and `DeadlineFloor` to read every state's duration.

A deadline with `since` does not fit, because one that has passed already would fire 1 ms late.
