# V18: a failing event that was itself dropped or late was not even a suspect

State: fixed

**Found by** a model that tried the documented limits.

**How it showed.** An `open` on a locked door that arrived late gave only the notice that an event was lost. No default destination takes those.

**Cause.** `Judge` reported every drop in one way, without asking whether the dropped event's own step fails.

**Fix.** If that step fails, the verdict is a suspect with the `fail` message.

**Tests.** `GapsInRacesTest.aDroppedOrLateEventThatBreaksTheRuleIsASuspect`.

**Cost.** Destinations that take suspects get these too.
