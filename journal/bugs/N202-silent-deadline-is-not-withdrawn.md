# N202: a violation stood though a late event raced with a deadline that did not itself fail

State: fixed

**Found by** a model that fuzzed real processes. baf7057 has it too.

**How it showed.** A hold with a bound of 800 ms expired, and a later `ship` failed. A newcomer's capture was stamped 500 ms after the deadline, and was truly in time. The violation was not withdrawn.

**Cause.** A late event was widened by the worst bound that its shard had met since a second before it. A deadline has the bound of the event that started it, which may be far older, and only failing deadlines were noted.

**Fix.** The worst bound now counts from as long before as the rule's timers last. Noting every deadline would have missed a late event that is stamped before it and truly came after.

**Tests.** `LateEventsInRacesTest.itMayHaveComeOnTheOtherSideOfADeadlineThatDidNotFail` has both directions, and fails without the fix. `GapsInRacesPropertyTest.norMoreThatStandAfterLateEvents` searches for more of this kind, as for
[N204](N204-late-events-own-bound.md) and [N205](N205-held-back-timeout-is-released.md).

**Cost.** After one event with a large bound, late events are wider by as much for the length of a timer. One that is that near a step of a true violation may withdraw it.
