# N760: edits still ran a node out of heap while replaced versions could not retire

State: fixed

**Found by** a model that ran the reproduction of [W5](W5-edits-fill-the-heap.md) on a busy machine, after its fix.

**How it showed.** 20 rules were edited again and again on nodes of 512m, with events after each edit.

| Case | Result |
|---|---|
| Windows of a second | A node ran out of heap at edit 23. In a second run a node had at most 32 MB live up to edit 48 |
| The same, while a source is silent | 93 MB live at about edit 11, and edit 13 did not come into force in a minute |
| Windows of an hour | A node ran out of heap at edit 32 |

**Cause.** A replaced version gains a handover, and often lines, with each later version of its rule. So those that still run grow with the square of the edits, by up to 60 KB a pair.
W5's fix retires them sooner, but live instances or an open gap prevent that. What prevented it in the first run is not known: its logs were not kept. A slow shard, or a gap of delayed posts, would do.

**Fix.** `ReplacedVersions` counts the pairs. An edit is refused if it would make them more than one for each MiB of the node's memory, and the message names the ways out. A removal, a new rule, and an edit of a rule with no replaced version running are always taken.

| Not used | Why |
|---|---|
| Twice the room | Under a silent source it refused edit 12, with 39 MB live. That is too near the stall at edit 13 |
| Stopping the oldest versions | Their instances' violations would be lost |
| One spliced line for all periods | It would renumber lines that stored state was made with |

**Test.** `EditsAndMemoryTest.anEditIsRefusedWhileTooManyReplacedVersionsRun`. The edit is taken once the instances have ended, and a true violation is still reported.

**Cost.** While no version retires, a node of 512m takes 7 edits of 20 rules, or 32 of one. One of 8g takes 29 or 128.

**Left.** Pairs are counted and not weighed, so very large rules may need more. The memory that counts is that of the node which takes the request.
