# N61: a late event was tried against the present state

State: partly fixed

**Found by** a model that tested the fix of V18 on real nodes.

**How it showed.** A door was opened and then locked, and the `open` came late. It was a suspect. Another door that was opened while locked, and unlocked since, got nothing.

**Cause.** A late event met its instance as that is when the event arrives.

**Fix.** It is a suspect only if the row has not moved since the event's time, and the rule reads no time. So the innocent door gets the plain notice again.

**Tests.** `GapsInRacesTest.aLateEventIsNoSuspectForAStateThatBeganAfterIt`. `butIsOneForAStateThatHasEndedSince` is the known bug, as V18.

**Left.** The guilty door, since nothing remembers an instance that has ended. Naming every key of a late event that can fail somewhere would make suspects of nearly all late events.
