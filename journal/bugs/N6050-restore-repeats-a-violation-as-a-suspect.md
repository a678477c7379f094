# N6050: after a restore, a step that is a violation comes again as a suspect

State: open

**Found by** a tester, which is a model, with the first seeds that put every disk back from a copy. It showed in 7 of the 120 seeds from 10610000000, and in 29 of the 700 from 10620000000. One seed in six has a restore.

**How it showed.** A violation that was published before the copy was taken stands, and its step is also reported as a suspect. Or twins give one ID two texts: a suspect's `vanished` gap has different starts, or a violation's message has a value in one and `?` in the other. No verdict was false or lost.

**Cause,** by reading. `Checker.allowFor` starts the gap where that copy has judged to. A copy that replays may learn of the loss before it is back where it, or its twin, had been.

**Test.** Five seeds from 10610000001 are excused for it in `seeds.csv`. Which of them show it changes with the product. `simulator/run --without RESTORE` avoids the bug.
