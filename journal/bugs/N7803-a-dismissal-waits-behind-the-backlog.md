# N7803: a dismissal that would free memory waits behind the backlog

State: partly fixed

**Found by** reading. It has not been seen on real nodes.

**Cause.** A dismissal has its place after all that the lanes have taken. A copy that is out of memory reads on towards it, within a reserve of an eighth of its budget and 128 MiB. If the backlog needs more, it stops, and no rule is suspended for doubt.
A removal or a suspension does pass, since the copy then gives the rule up.

**Fix.** Doubt could fill the memory only because three kinds of it could not go to disk: the cases and marks of parents, totals that have missed an amount, and keys that have not been quiet. They now go there as the rest does,
so a copy has no need of the dismissal. That deletes the exception for parents in `SpillingMap`. A parent on disk comes back before a child that is due at the same time, so the order of reviews does not depend on memory.

**Cost.** While any parent's case or mark is on disk, each of that rule's events goes to the engine and not to the sieve.

**Left.** With no room on the disk either, or with so many bindings that their 7 to 80 bytes each fill the memory, the dismissal still waits. The verdicts of a backlog depend on its doubt, so no way to let the dismissal pass is exact. These were weighed:

| Way | Catch |
|---|---|
| Each copy applies it when it hears of it | A failure in the backlog is then a violation in one twin, and a suspect in the other or in a replay. Gaps that lie in the backlog would be dismissed before they open |
| The controller gives it an earlier place, as for an [early stop](../early-stops.md) | That place must be after every copy's cut, and the shards that have memory are already at the end |
| Suspending the rule that has the most doubt | It loses a sound rule's alerts for a backlog, where adding a node loses none |

**The first was then built,** for a copy whose reserve is gone, as [a patch](../backlog/anticipated-dismissal.patch). It makes the known bug's test pass. But it gave a false violation in its second test: a silent source's `capture` lay in the backlog, before the dismissal,
and the early dismissal released the timeout that it spares. A copy cannot know of such an event without reading the backlog. The same holds for any earlier place, so that would have to keep what the gaps hold back until the lanes' own dismissal.

A place for each range, which the controller decides from its twins' cuts, would keep twins alike, and needs a new part of the map. Two ranges with different places could then not merge until both had passed the lanes' own place, and a piece would have to inherit its range's. It was not built.
Suspending a rule once a dismissal is out of reach would end the wait, but an operator is then at hand, and can choose between that and a node.

**Tests.** Three cases of `DoubtOnDiskTest`, which fail without the fix, and `SpillingMapTest.aParentOnDiskIsDueBeforeItsChildOfTheSameTime`. `ShareOfMemoryTest.soDoesADismissal` shows what is left, and is expected to fail.
