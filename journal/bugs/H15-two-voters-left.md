# H15: after a long pause, one more kill stopped two healthy nodes

State: fixed

**Found by** a model that tested replication on real processes.

**How it showed.** Node 2 of three was paused for 25 s, and woke just after node 1 was killed. Nothing was accepted, and `status` offered only an override.

**Cause.** After 18 s the voters shrink to two, and the way back needed both.

**Fix.** The process that lost the third seat stays in the map as the *standby*. Each of two voters has every committed entry, so all that one of them lacks
is proof that the other will not go on as well. The standby gives it, by the same promise that it would have made as a voter, if it has not restarted.

Keeping the third seat, as the finder suggested, was rejected: with one node dead for days, every restart of another would wait for an operator.

**Tests.** `ConsensusTest.aVoterThatLostItsSeat…` and `twoVotersThatHaveLostEachOther…`. The first reproduction passes.

**Cost.** One more field in the map.
