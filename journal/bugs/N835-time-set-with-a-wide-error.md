# N835: after an outage the cluster's time had an error of 5 s, and a healthy source got a `clock` gap

State: fixed

**Found by** seed 8211 of the simulator, when standby connections gave it another history. It is needless doubt, and no verdict was false.

**How it showed.** Two nodes of three lost power again and again while there was no leader, and the wall clock of the third was set ahead by 5 s and back. The next leader
gave out the time with an error of 5.03 s, and did not call it a guess. A source that had started in the outage took its first readings then, so its events were a `clock` gap. The
oracle allows such a gap only after a guess.

**Likely cause.** A node whose wall clock has just been set ahead takes that for a possible stop of its own clock, for one round of probes, and its vote then has that error. The election waited for a better vote only during its own first 1.5 s.
With a voter missing it cannot end in less than 2 s, so it then never waited. Later changes had given the seed another history, so this was read from the code, and fits every figure above.

**Fix.** The 1.5 s count from the first moment at which there are enough votes.

**Test.** `ClockElectionTest.norIsItInAnElectionThatHasWaitedForAMissingVoter`.
