# N2808: a window missed a race with an event that had been judged

State: fixed

**Found by** a model that tested release 0.2.0, with `finds/verdicts/window_misses_race_with_judged_event.py`.

**How it showed.** A new source's login was accepted, though its bound reached into judged time. A bad password inside that bound counted as surely in its window, which gave a violation. Twins could differ.

**Cause.** `StepRanges.weighEach` found earlier racers only among the steps that the lookahead had been shown.

**Fix.** An entry is sure only if its own bounds end before the step's begin, or a proof orders them. This holds at every level, since twins of 0.2.0 could already differ here.

**Test.** `IndirectDoubtTest.anEntryThatWasJudgedStillRacesWithAStepWhoseBoundReachesIt`. **Cost.** None.
