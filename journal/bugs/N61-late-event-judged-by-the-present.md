# N61: a late event was tried against the present state

State: fixed

**Found by** a model that tested the fix of V18 on real nodes.

**How it showed.** A door was opened and then locked, and the `open` came late. It was a suspect. Another door that was opened while locked, and unlocked since, got nothing.

**Cause.** A late event met its instance as that is when the event arrives.

**Fix.** It meets the present state only if the row has not moved since the event's time, and the rule reads no time. So the innocent door gets the plain notice again.
The guilty door is a suspect, since instances that end during a silence are noted. [V18](V18-a-dropped-event-that-fails.md) has how, and where that stops.
Since [W22](W22-late-failures-reach-nobody.md) both doors are suspects, on purpose: the innocent one may have been locked once before.

**Tests.** `GapsInRacesTest.aLateEventIsNoViolationForAStateThatBeganAfterIt`, `LateFailuresTest.aSilentSourcesEventIsASuspectIfItsInstanceHasEndedSince`.
