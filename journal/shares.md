# Each rule's share, and suspension

## The problem

A rule with too much work was [interrupted](interrupting.md), and fell behind alone for 30 s. Then it slowed intake for everyone, until someone removed its file ([W3](bugs/W3-runaway-rule.md)).
Work on doubt was not counted at all, so eleven dropped events of a busy parent held up other rules for seconds. Nobody could see which rule was dear.

## Counting or timing

Rules share passes, sorts and rows, so a clock cannot be read for each without splitting them. Steps are already counted for interruptions, and a simulation repeats them. So shares are in steps,
with 64 for a step of a stored case and one for a step of a replay. They rank rules, and are no measure of CPU.

## Which rule to suspend

A suspension forgets instances, so a wrong one loses true alerts. Each of these tests was dropped by argument.

| Suspend a rule that is | It would also take |
|---|---|
| 30 s behind | Every rule of an overloaded cluster, and one that waits for a source |
| 30 s behind its own frontier, and in a storm | 50M deadlines at one instant, and all rules after a mass loss. Those end by themselves |
| The same, and takes over 100 steps for each event and instance | A dear rule that keeps up, while it works off an outage |
| The same, and has lost 30 s | One that waits for the verdict log, or has one slow copy |
| The same, counting only periods in which it took steps, in every live copy of a range | One with a short timer, in any backlog ([N7010](bugs/N7010-a-backlog-suspends-a-sound-rule.md)) |
| **The same, counting only what it lost to the other rules as well** | Chosen |

So a rule whose work is in proportion to its events is never suspended. It slows the lanes, as more events would.

## How

A suspension is a removal whose text stays, and resuming is adding the rule again. So the time of the change, the [early stop](early-stops.md), the gap for the past and the twins' digests needed nothing new.
Keeping the instances through a suspension was not built: they would all be in doubt afterwards, and hold memory meanwhile.

An old change is stored only as its difference. So `Linker` keeps a suspended rule's text, and adds resumed rules in order of name, or a slimmed history would give them other indexes.

## Doubt under a parent

For a second after a parent's drop, its case is kept for events that may race with it. So was that of each child that had ended meanwhile, and every event of the parent stepped them all.
An ended child now goes if its parent's case would give it the same again. `check` on 5,120 events with 11 such drops took 4.6 CPU-s, and now takes 1.6, against 0.7 with no drop. On real nodes another rule's p99 was 0.6 s meanwhile.

**A wrong guess.** The first version also demanded that both blame the same drops, and gained nothing: a child blames only those of its own life.

## Memory

One rule's instances could fill a copy, and then lanes refused every rule's events until somebody acted. At first the rule with over three quarters of a full copy's instances was suspended after 60 s. Now it is the one with [the most bytes](bugs/N7802-two-rules-fill-the-memory.md) (`ShareOfMemoryTest`).
Equal fixed shares were not built: most clusters have one large rule, which should have the room that the others leave.

## Left

Intake stops during those 60 s. A live child in doubt still takes a step for each of its parent's events.

## The budgets

| Situation | What happens |
|---|---|
| A rule waits for an overdue source | Other rules go on. Its input waits in memory, then in sorted files in the shard's folder. It is worked off beside new events |
| One twin is slow or restarting | The other twin alerts. Its batches queue at the lanes, in up to 1/64 of their nodes' memory, and then its input waits in the log. Copies that are behind share one pass over the log |
| A node is short of CPU | Its redundant copies [give way](giving-way.md) |
| Both twins fall behind | Lanes take no event more than 5 s past what the shards have done, or as little as 2 s in a surge, whose seconds are more work. Emitters send nothing beyond that [credit](../docs/contributing/protocol.md#what-each-side-must-do), which then rises in steps of about a quarter of that. HTTP clients get a 429. From 3 s behind, a lane gives a tenth of its thread to reading its log again for ranges other than the slowest. In a copy, a rule that is over 1 s behind waits up to as long again for the rules behind it, so that they share their work |
| A lane's disks sync too slowly | The lanes on a node share 1/32 of its memory for what is not synced, from 2 to 48 MiB each. At half of its share a lane gives no more credit, and afterwards less at a time. Past all of it, it takes nothing |
| One lane is down | No rule can pass its frontier. The other lanes go on accepting, and their entries wait in the log |
| The verdict log is slow | A node's copies share 1/32 of its memory for verdicts that wait, up to 128 MiB each. A copy holds back its storms at half of its share, and every rule that raises a verdict at all of it |
| A node has no room for instances | Its copies say `out of memory` and take no more. If their twins do too, lanes refuse events until a node is added, gaps are dismissed or a rule is removed or [suspended](#each-rules-share). No running rule loses an instance |

A copy that is in a long turn cannot answer `status`, which then shows it as `busy`, with its lag. When checking is over 10 s behind, `status` says whether it is gaining, and when it will catch up.

After a stall, the twin that scouts lets the other catch up first, so `status` shows it lagging for longer. A rule that raises
over 8,192 verdicts in a turn takes shorter turns of its own, and alone waits while the verdict log is full.

Waiting input takes about 1/128 of a node's memory, and up to 10/128 while all its copies are behind. Input on disk is read
back through about 2% of its size in memory.

### Each rule's share

A copy works in turns, and counts each rule's work in *steps*: one for an event, a timer, a child that its parent's event changes, or a step of a race's other orders.
A verdict counts as 8, and a step of a binding that a gap has left in doubt as 64. `status` shows each rule's steps a second, and what a lagging rule waits for.

A rule that takes over 65,536 steps in a turn, besides its events, is interrupted. Such rules together get as much of the copy's time as the others, and fall behind alone.

| At 30 s behind the others, a rule that has since taken | Is |
|---|---|
| Up to 100 steps for each of its events and instances, as in a storm of deadlines | Waited for: lanes slow down, and nothing is lost |
| More, in every copy of some range, and is not gaining | [Suspended](../docs/changing-rules.md#suspending-a-rule). Time in which the verdict log took nothing does not count |

`rules apply` warns of a timer that comes round within a second. A team can have [quotas](../docs/teams.md#quotas) of steps and instances. A rule is also suspended if it has over three quarters of the instances, and at least 10,000, of a copy that has been out of memory for 60 s. That needs another rule to protect, and does not apply if doubt takes most of the memory.

A copy sorts together all the events of one instant, and all those that are within each other's error bounds. They take about 500 bytes each,
plus their size once for each copy on the node. That may come to 3/32 of its memory, or 32 MiB if that is more: 150,000 small events with
`--memory 1g`. More than that is a *crowd*, and is applied in pieces. So is a stretch that fills this memory and whose bounds are so wide that sorting it would settle under a quarter of it.

| A rule | In a crowd |
|---|---|
| Uses none of the crowd's main types | Is not affected |
| Has only exact times there, and no stamped deadline within a second | Gets exact verdicts. If it reads `time`, the shard must never have had a stamped event |
| Any other | Gets a `crowded` [gap](../docs/reference/gaps.md) for that shard, in which no order is certain. More memory avoids it |
