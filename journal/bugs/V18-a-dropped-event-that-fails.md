# V18: a failing event that was itself dropped or late was not even a suspect

State: partly fixed

**Found by** a model that tried the documented limits.

**How it showed.** An `open` on a locked door that arrived late gave only the notice that an event was lost. No default destination takes those.

**Cause.** `Judge` reported every drop in one way, without asking whether the dropped event's own step fails.

**Fix.** If that step fails, the verdict is a suspect with the `fail` message. A late event is judged only if its instance has stood as it is since the event's time (N61).

**Tests.** `GapsInRacesTest.aDroppedOrLateEventThatBreaksTheRuleIsASuspect`.

**Cost.** Destinations that take suspects get these too.

**Left.** Rows forget an instance that has ended. A late event that broke the rule in such a one still gets only the rule's notice of the gap.
