# N6951: a late event cancels held violations that it cannot have prevented

State: fixed

**Found by** a tester, which is a model, in the fault check's `new-silence` with seed 41207.

**How it showed.** A source was silent for 11 s, and came back with a few late payments from the first 0.2 s of that. Those cards' failures of a 5 s window stayed suspects, also 6 to 11 s after the payments.

**Cause.** `HeldBack` dropped each held violation of the event's key that was not before the event, however long after it.

**Fix.** A held violation has a cause, which says from when hidden events bear on it. A late event that an open gap had allowed for now cancels it only from that time on. A release after one of two gaps has gone relies on the same.
Any other late event cancels as before, since no cause was worked out for it.

**Test.** `WindowScenariosTest.aLateEventCancelsOnlyTheHeldFailuresWhoseWindowsItIsIn`.
