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
| **The same, counting only periods in which it took steps, in every live copy of a range** | Chosen |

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

One rule's instances could fill a copy, and then lanes refused every rule's events until somebody acted. Now the rule with over three quarters of a full copy's instances is suspended after 60 s (`ShareOfMemoryTest`).
Equal fixed shares were not built: most clusters have one large rule, which should have the room that the others leave.

## Left

Intake stops during those 60 s, and for good if two rules fill the memory together. Instances are counted, not their bytes. A live child in doubt still takes a step for each of its parent's events.
