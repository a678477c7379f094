# N3931: a slow `unmute` could lengthen a mute that had ended

State: fixed

**Found by** a model that read the fix of [N2722](N2722-mutes-leak.md). It was not shown on real processes.

**Cause.** `unmute` wrote its own time as the mute's end, with no compare-and-set. If another request had ended the mute sooner, the verdicts between the two ends were kept from a destination that had not sent them yet.

**Fix.** Each mute is ended by compare-and-set, and only if it still lasts.

**Test.** `MuteRoutesTest.aSlowUnmuteDoesNotLengthenAMuteThatAnotherHasEnded` has that decision, but not the race.

**Cost.** One more request to the controller for each mute that is ended.
