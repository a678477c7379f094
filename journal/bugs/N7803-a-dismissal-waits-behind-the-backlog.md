# N7803: a dismissal that would free memory waits behind the backlog

State: open

**Found by** reading. It has not been seen on real nodes.

**Cause.** A dismissal has its place after all that the lanes have taken. A copy that is out of memory reads on towards it, within a reserve of an eighth of its budget and 128 MiB. If the backlog needs more, it stops, and no rule is suspended for doubt.
A removal or a suspension does pass, since the copy then gives the rule up.

Nothing was built. These were weighed:

| Way | Catch |
|---|---|
| Each copy applies it when it hears of it | A failure in the backlog is then a violation in one twin, and a suspect in the other or in a replay. Gaps that lie in the backlog would be dismissed before they open |
| The controller gives it an earlier place, as for an [early stop](../early-stops.md) | That place must be after every copy's cut, and the shards that have memory are already at the end |
| Suspending the rule that has the most doubt | It loses a sound rule's alerts for a backlog, where adding a node loses none |

A place for each range, which the controller decides from its twins' cuts, would work, and needs a new part of the map.

**Test.** `ShareOfMemoryTest.soDoesADismissal`, an expected failure.
