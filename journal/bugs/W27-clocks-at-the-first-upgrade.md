# W27: three corners of clocks and upgrades could still give a false violation

State: fixed

**Found by** the models that fixed V13, N354 and V16. Each had been narrowed, and its rest listed as a known issue.

| Corner | Now | Test |
|---|---|---|
| [V13](V13-timers-forget-clock-error.md): wall clocks are set during the upgrade from 0.1.0, which saved no uptime | That upgrade is a `clock` gap for rules with timers or `time`, unless an emitter ran through it. This follows from the fix of [W26](W26-a-containers-own-uptime.md), and deleted a guess at whether the machine had rebooted | `ClockHolesTest.orOnlyTheNodesRestartForThatUpgrade` |
| [N354](N354-upgrade-forgets-a-childs-until.md): 0.1.0 started a ban or a heartbeat with an event that the `if` of its `until` picks | In such a form, a failure of an instance that 0.1.0 opened is a suspect. It had been known only from reading, so a folder was written with the real 0.1.0 | `OldDataFoldersTest.aBanThatTheFirstReleaseMayHaveStartedWronglyIsNoViolation` |
| [V16](V16-suspension-without-agent.md): a Java emitter that cannot read the unslewed clock is slewed out and back between two readings | No code changed. The drift that is assumed is now one of the README's limits | `EmittersSlewTest.andItCannotReadAnUnslewedOneButKeepsToTheStatedDrift` |

**Why V16 is a limit.** Such a slew shows in no clock that the process can read. A bound that allowed for Linux's fastest slew would make a gap of every outage of 10 s. The test that was expected to fail slewed by 83,333 parts in a million.
It is replaced by one that slews by 1,000, which the limit allows.

**Cost.** The upgrade from 0.1.0 has one more step, a dismissal. `OldDataFoldersTest` now gives its archives the present uptime, so that most of its cases still show conclusive verdicts.
