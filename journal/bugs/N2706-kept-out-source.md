# N2706: a source that its token kept out for one type gave false violations for its others

State: fixed

**Found by** a tester, which is a model, with `finds/teams/kept_out_emitter_false_violation.py`.

**How it showed.** A deploy added `audit` to a service whose token allowed only `capture`. Holds timed out as violations.

**Cause.** The node refused the hello and told no lane. Relays and HTTP bridges that got a 403 were not awaited either.

**Fix.** From level 2 the node sends the lane a `KeptOutSource`. The lane opens a [stand-in](../renamed-events.md) for the allowed types, which is awaited and then is a gap. The source takes over both when it is let in.

**Test.** `StandInsTest.aSourceThatIsKeptOutIsAwaitedAndItsEventsThenCount`, `itBecomesAGapThoughItKeepsTryingAndThatEndsWhenItIsLetIn`.

**Cost.** One more message. A source that was refused and never comes back must be retired, like any that dies.
