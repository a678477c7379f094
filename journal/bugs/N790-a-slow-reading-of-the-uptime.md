# N790: a slow reading of the uptime made a restart a needless gap

State: fixed

**Found by** a model that ran `OldDataFoldersTest.keepsEveryVerdictUnderItsIdAndDeliversWhatWasOwed` alone. It failed five times of five, with a suspect in place of a violation, though it had passed among the other tests.

**Likely cause.** A node trusts its monotonic clock across a restart only if that agrees with the uptime, which it reads just before. A JVM's first reading loads classes between the two, and any pause does the same.
The node then takes the uptime, which counts in 10 ms. Since [N490](N490-time-comes-back-10-ms-behind.md), a time that coarse is a `clock` gap. The votes of a failing run were not kept.

**Fix.** `MachineUptime` repeats a reading that took over 0.2 ms, up to five times. The test then passed alone, twice of twice.

**Left.** A pause just after the reading has the same effect. It costs a needless gap, and no wrong verdict.
