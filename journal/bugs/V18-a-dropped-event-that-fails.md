# V18: a failing event that was itself dropped or late was not even a suspect

State: partly fixed

**Found by** a model that tried the documented limits.

**How it showed.** An `open` on a locked door that arrived late gave only the notice that an event was lost. No default destination takes those.

**Cause.** `Judge` reported every drop in one way, without asking whether the dropped event's own step fails.

**Fix.** If that step fails, the verdict is a suspect with the `fail` message. A late event is tried in the state that it met at its own time (N61), which `Hindsight` finds:

- A row that has moved on tells of the state in which it opened.
- A source's late events usually follow its silence, and that gap is known from its start. So for 5 minutes the rule notes each instance that an event ends, in a state where a silent type fails.
- Where the state is forgotten and the event's type can fail, the binding is reported as `inconclusive`. Before, it had no verdict at all.

**Tests.** `GapsInRacesTest.aDroppedOrLateEventThatBreaksTheRuleIsASuspect`, `LateFailuresTest`.

**Cost.** Destinations that take suspects get these too. A noted end takes about 130 bytes, and checkpoints have one more map. More late events name their binding.

**Left.** The guilty binding is named, but is no suspect, if its instance timed out, or if the source was a newcomer or stayed silent for over 5 minutes. `GapsInRacesTest.alsoIfNobodyKnewThatItsSourceWasSilent` is the known bug.

No design of bounded memory can tell there. Take one door that was locked and unlocked, and one that never was. Neither has a row, and a newcomer's `open` may be of any age. To tell them apart, every
instance that ever ended must be kept. Timers end nearly every instance, so noting those during a silence would soon fill the memory, and stop the cluster for one dead source. The other course is to call both doors suspects,
which N61 showed to be wrong for nearly all late events.
