# N2810: a window's doubt was reset before a deadline in doubt was judged

State: fixed

**Found by** a model that tested release 0.2.0, with `finds/verdicts/window_doubt_forgotten_before_deadline.py`.

**How it showed.** An instance existed only by a drop, and a window in doubt steered it to a deadline. That was a violation if the key had another event minutes later, and otherwise a suspect.

**Cause.** The later event reaches the windows before the deadlines of such instances are judged, and had begun a new run.

**Fix.** A deadline that is before the last step is judged by the run before that step. It waits for [level 2](../doubt-and-levels.md).

**Test.** `IndirectDoubtTest.aLaterEventDoesNotEndTheDoubtAboutAnEarlierDeadline`. **Cost.** None.
