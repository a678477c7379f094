# N1520: alerts are late while the controller's leader loses packets

State: open

**How it shows.** With 20% of the leader's packets lost, alerts are up to 8 s late. The aim is 3 s.

**Cause.** A failover must be committed through the leader, and followers keep a leader that any of them still hears. [Slow nodes](../slow-nodes.md#a-slow-leader) has the runs, and what was tried.

**Measured again,** in the simulator, with no fix tried. Over 12 seeds on three nodes, the worst alert took 2.1 to 5.0 s, and 3.6 s at the median. The first map that answered the trouble came after 1.4 to 3.5 s, and the last log had left after 1.4 to 6.2 s.

**A wrong guess** was that a leader is never evicted if another node was slow just before, since its complaints keep that node slow. In 8 seeds of 8 the other was forgiven within 30 s, and the leader was evicted within a minute.
For the first 30 s alerts were 6 to 8 s late, since only one node in 30 s may be called slow. That limit keeps logs from wandering under a load that all share, as in [N8103](N8103-lanes-move-among-starved-machines.md), so it stays.

**Test.** `SlowNodeTest.aLeaderThatLosesPacketsDelaysNoAlertByThreeSeconds` finds 5.5 s of simulated time. The losses are random, so it may also pass.
`norDoesItKeepItsLogsForLongBecauseAnotherNodeWasSlowJustBefore` is expected to fail too.
