# N8552: a violation that the scout reported stayed open, if it was resolved in the same instant

State: fixed

**Found by** a model tester, in an attack on the fix of [N7600](N7600-resolved-in-the-same-instant.md).

**How it showed.** A log with a stated delay has a line that fails and one that resolves, in one millisecond. Of 20 such alerts, 11 to 20 stayed open for good.

**Cause.** Steps of one instant and source are ordered by their sequences. The engine gave a violation its event's sequence, and the scout, which reports while a delay is waited for, did not. Its verdict is stored first.

**Fix.** `Rehearsal` gives it too. No other place makes a violation.

**Test.** `ScoutTest.anEarlyViolationOfARuleThatResolvesHasItsEventsSequence` failed before.
