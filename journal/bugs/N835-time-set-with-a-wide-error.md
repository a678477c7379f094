# N835: after an outage the cluster's time had an error of 5 s, and a healthy source got a `clock` gap

State: open

**Found by** seed 8211 of the simulator, when standby connections gave it another history. It is needless doubt, and no verdict was false.

**How it showed.** Two nodes of three lost power again and again while there was no leader, and the wall clock of the third was set ahead by 5 s and back. The next leader
gave out the time with an error of 5.03 s, and did not call it a guess. A source that had started in the outage took its first readings then, so its events were a `clock` gap. The
oracle allows such a gap only after a guess.

**Not traced.** Whether the election of the time could have done better, or the oracle should allow a gap whenever the error is over 1 s.

**Test.** None fails now. Later changes gave that seed another history, in which it passes with nothing excused, but the cause was not fixed.
