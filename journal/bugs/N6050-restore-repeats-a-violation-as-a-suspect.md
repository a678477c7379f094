# N6050: after a restore, a step that is a violation comes again as a suspect

State: fixed

**Found by** a tester, which is a model, with the first seeds that put every disk back from a copy. It showed in 7 of the 120 seeds from 10610000000, and in 29 of the 700 from 10620000000. One seed in six has a restore.

**How it showed.** A violation that was published before the copy was taken stands, and its step is also reported as a suspect. Or twins give one ID two texts: a suspect's `vanished` gap has different starts, or a violation's message has a value in one and `?` in the other. No verdict was false or lost.

**Cause.** `Checker.allowFor` started the gap at the copy's own cuts, once it has judged all that it can. But a rule stops short of its frontier while an event that has yet to come could race with a step, and by how much depends on the copy's range and passes.
In seed 10610000014 twins stopped 2 ms apart. In 10610000012 a rule stopped 1.1 s short, before a violation that was stored.

**Fix.** `LostEntries` makes the gap a notice in the copy's inbox, just after the lane's last surviving frontier. So it has a place in event time, like any other input, and `LossWaits`, which held a copy back until it had judged all that it could, is gone.
A checkpoint's header has those frontiers, for a copy that starts at the log's end. A copy that had read some of the lost entries still starts the gap at its cuts.

| Form | Seeds that pass | What else |
|---|---|---|
| Before | About 96% | |
| The notice alone | 59 of 60 | A copy that starts from a checkpoint at the log's end never reads that frontier |
| A checkpoint keeps each entry until every rule has passed its frontier | 200 of 200 | On full disks the frontier stands still, so nothing is trimmed. `SmallDisksTest` fails |
| The checkpoint's header has the last frontiers | 149 of 150 | |
| That, with the notice at the frontier itself | 197 of 200 | Some copies have judged that instant already |
| The header has the frontier before the offset that it replays from, also where that is the start of a loss | 500 of 500 from 10620000000, where 29 of 700 had failed | Shipped |

**It needed a change to the scout.** Every form failed `RestoredFoldersTest.sourcesOfLanesThatTheCopyLacksAreHeardAgain`. A rule that waits for an overdue source never reaches the notice, and a scout passed no notice that the engine had yet to reach, so alerts waited 30 s.
I first took that for a large job. But an overdue source may already become a gap, so the scout's reasoning covers one: `RuleScout.mayMissFrom` treats the gap's types as overdue from its start. It does so only for lost entries, since a `clock` gap also moves events that did arrive.

**Test.** The five seeds from 10610000001 in `seeds.csv`, that test, and `ScoutTest.itPassesAGapOfLostEntriesThatTheEngineHasNotReached`.

**Left.** After a restore from checkpoints of 0.3.0, whose headers have no frontiers, a copy that starts at the log's end starts the gap at its cuts. That can repeat a violation as a suspect.
