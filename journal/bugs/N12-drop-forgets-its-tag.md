# N12: a Python or Node drop forgot its causal tag

State: fixed

**Found by** a model testing the clients on real processes.

**How it showed.** A dropped `capture` whose cause was 0.5 s ahead of the cluster left a gap that ended before its `hold`: a false violation.

**Cause.** A drop had only its moment, and not the time that its tag gave it.

**Fix.** An event that is too large is now written as a lost line, with its time, tag, type and short fields. The gap of a full buffer ends 1 s after its last drop, the most that a tag can lift one.
That needs no new format, and covers older clients too.

**Tests.** `ClientCasesTest.aLargeEventLeavesItsTypeKeysAndTagForTheAgent`, `ClientRelayTest.theNextAgentTellsOfADropAndOfTheEndThoughNoLineIsNew`.

**Cost.** The gap of a full buffer is 1 s longer.
