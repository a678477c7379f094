# N6050: after a restore, a step that is a violation comes again as a suspect

State: open

**Found by** a tester, which is a model, with the first seeds that put every disk back from a copy. It showed in 7 of the 120 seeds from 10610000000, of which about 20 had a restore.

**How it showed.** A violation that was published before the copy was taken stands, and its step is also reported as a suspect. In two seeds, twins gave one suspect's `vanished` gap different starts. No verdict was false or lost.

**Cause,** by reading. `Checker.allowFor` starts the gap where that copy has judged to. A copy that replays may learn of the loss before it is back where it, or its twin, had been.

**Test.** Seed 10610000012, an expected failure in `seeds.csv`. `simulator/run --without RESTORE` avoids the bug.
