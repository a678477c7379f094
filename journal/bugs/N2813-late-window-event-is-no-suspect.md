# N2813: a late event that only enters a window, or is looked up, was never a suspect

State: fixed

**Found by** a model that tested release 0.2.0, with `finds/verdicts/late_window_event_is_no_suspect.py`.

**How it showed.** A late bad password made a later login break the rule. There was only a plain `inconclusive`.

**Cause.** `LateSuspects` looked only at the event's own lines, and it had none.

**Fix.** Entering a window counts as changing the instance. A late event that others look up, or whose own match is forgotten, is a suspect with no binding. It waits for [level 2](../doubt-and-levels.md).

**Tests.** `IndirectDoubtTest.aLateEventWithNoLineIsASuspect`, and `EveryHistoryTest.noFailureGoesWithoutAVerdict`. **Cost.** One more verdict for each such late event.
