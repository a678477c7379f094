# N1520: alerts are late while the controller's leader loses packets

State: open

**How it shows.** With 20% of the leader's packets lost, alerts are up to 8 s late. The aim is 3 s.

**Cause.** A failover must be committed through the leader, and followers keep a leader that any of them still hears. [Slow nodes](../slow-nodes.md#a-slow-leader) has the runs, and what was tried.

**Test.** `SlowNodeTest.aLeaderThatLosesPacketsDelaysNoAlertByThreeSeconds` finds 5.5 s of simulated time. The losses are random, so it may also pass.
A leader that is never evicted, because another node was slow just before, has no failing test.
