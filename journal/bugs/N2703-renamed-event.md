# N2703: renaming an event as the manual says lost its events, or ended the wait for them

State: fixed

**Found by** two testers, which are models, as N2703 and N2401, with `finds/teams/renamed_event_false_violations.py`, `finds/http/renamed_event_from_send_is_ignored.py`, `finds/http/renamed_event_is_not_waited_for.py`, and the cases `renamed` and `missed` of `finds/http/otlp_unlisted_type_gives_false_violation.py`.

**How it showed.** After `capture` became `captured from "capture"`, emitters, `send` and `otlp` had their events acknowledged and ignored. A limited token got 403. Bridges and delays were no longer awaited. Every timeout was a false violation.

**Cause.** Sources, tokens, gaps and delays knew the event by its old name alone.

**Fix.** What they know holds for the name's heirs. `apply` refuses while an open emitter declares only the old name, and one that starts later is a gap for the new one. [The decision](../renamed-events.md) has the options.

At first `gaps dismiss --all` ended such an emitter's gap for good, which a tester, also a model, showed with `old_name_gap_can_be_ended.py`: 340 false violations. A source that is still heard, or still kept out, now gets a new gap from the dismissal on.

**Test.** `RenamesTest`, `StandInsTest`, `RelayedEventsTest.aListedTypeIsReadUnderItsNewName`, `SameFileNameTest.anEventCannotBeRenamedWhileAnEmitterKnowsOnlyItsOldName`.

**Cost.** Emitters must send both names for a rename. A token gains the events that take over its types' spellings. A backup has no history, so in a cluster restored from one, the old name is unknown like any other.
