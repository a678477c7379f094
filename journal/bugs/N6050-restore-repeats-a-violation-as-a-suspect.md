# N6050: after a restore, a step that is a violation comes again as a suspect

State: open

**Found by** a tester, which is a model, with the first seeds that put every disk back from a copy. It showed in 7 of the 120 seeds from 10610000000, and in 29 of the 700 from 10620000000. One seed in six has a restore.

**How it showed.** A violation that was published before the copy was taken stands, and its step is also reported as a suspect. Or twins give one ID two texts: a suspect's `vanished` gap has different starts, or a violation's message has a value in one and `?` in the other. No verdict was false or lost.

**Cause.** `Checker.allowFor` starts the gap at the copy's own cuts, once it has judged all that it can. But a rule stops short of its frontier while an event that has yet to come could race with a step, and by how much depends on the copy's range and passes.
In seed 10610000014 twins stopped 2 ms apart. In 10610000012 a rule stopped 1.1 s short, before a violation that was stored.

**Tried, and not shipped.** [The patch](N6050-gap-at-the-last-frontier.patch) makes the gap a notice in the copy's inbox, just after the lane's last frontier, and so needs no `LossWaits`.

| Form | Seeds from 10610000000 that pass | What else |
|---|---|---|
| As shipped | About 96% | |
| The notice alone | 59 of 60 | A copy that starts from a checkpoint at the log's end never reads that frontier |
| A checkpoint keeps each entry until every rule has passed its frontier | 200 of 200 | On full disks the frontier stands still, so nothing is trimmed. `SmallDisksTest` fails |
| The checkpoint's header has the frontiers, as in the patch | 149 of 150 | Why seed 10610000014 still fails was not traced |
| That, with the notice at the frontier itself | 197 of 200 | Some copies have judged that instant already |

Every form fails `RestoredFoldersTest.sourcesOfLanesThatTheCopyLacksAreHeardAgain`. A rule that waits for an overdue source never reaches the notice, and a scout does not pass a notice that the engine has yet to reach. So alerts that
come at once today would wait 30 s. Late alerts are worse than a repeat, so the patch needs a scout that can pass such a gap first.

**Test.** Five seeds from 10610000001 are excused for it in `seeds.csv`. Which of them show it changes with the product. `simulator/run --without RESTORE` avoids the bug.
