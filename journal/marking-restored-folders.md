# Marking restored folders

**The problem.** A set of folders that is put back looks exactly like a cluster after an outage. In an outage no event
was accepted, so timers fire. After a restore the lost events may have met them. Only the operator knows which it is.

| Option | Result |
|---|---|
| Leave one node empty, and vouch for the rest | Release 0.2.0. The gap came only if some lane waited for that node. Two testers got false violations by following the steps ([N2501](bugs/N2501-restored-folders-make-no-gap.md)) |
| The same, with more exact steps | It would still rest on who held what, which no `status` can show once all nodes are down |
| Let a vouch make a gap in a lane that has gone on | Too late: the timers have fired by then |
| An option of `node`, such as `--restored` | Left in a unit file, it would make a gap at every restart |
| A command that marks the stopped folder | Chosen |

The mark is the file that `vouch --restored` already wrote, in each segment. So no log learned anything new, and the
mark goes when its segment does. Marking twice does no harm.

**What followed from it.** A restore takes back more than events. Lanes can vanish
([N2503](bugs/N2503-emitters-on-lanes-that-a-restore-lost.md)), event types can be forgotten
([N2504](bugs/N2504-reapplied-rule-has-no-past.md)), and cursors can be used again. Each had been taken for impossible.
