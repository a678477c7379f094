# N1022: one voter's jump of 30 s gave the cluster's time an error of 15 s

State: fixed

**Found by** seed 93000731 of the simulator, when other changes gave it a new history. A healthy source got a needless `clock` gap, and no verdict was false.

**Cause.** A vote's trip is the time since the leader's message, less what the voter says that it waited. A voter whose monotonic clock jumped ahead in between made it negative, which passed for prompt.
The vote lost, but the leader states the longest half trip of any vote as its own error.

**Fix.** A trip that is far below zero is refused like one that is too long.

**Test.** `ClockElectionTest.aVoteThatSpansAJumpOfItsNodesClockAddsNoError`, and the seed.
