# N2: a jump of a follower's clock put its lane's frontier in the future

State: fixed

**Found by** a model that tested real processes, with a preloaded library that moved one node's monotonic clock 30 s ahead.

**How it showed.** Timely events of new sources on that node's lane were refused as late, and their deadlines were false violations.

**Cause.** `Watch.advance` took the frontier from the node's own clock. The first tick after the jump committed it before any probe could show the jump, and a frontier never goes back.

**Fix.** A jump of the monotonic clock alone is taken out, as in [N1](N1-leaders-clock-jumps-ahead.md). For any other, the frontier follows `ClusterClock.confirmedNs`, which leaves out each leap until another node's clock has borne it out.

Bounding the frontier by the leader's last reading was the first idea. It would stop every alert while the controller has no leader.

**Test.** `ClockJumpsTest.noLaneJudgesTheFuture`, for each node and both kinds of jump. The tester's script passes.

**Cost.** A node that was paused, and cannot reach a leader, keeps its lanes' frontiers back by the length of the pause until it can.
