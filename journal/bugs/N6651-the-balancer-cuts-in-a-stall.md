# N6651: the balancer cut ranges while rules waited for a source

State: fixed

**Found by** `bench --profile stragglers`, at 450,000 events/s on three cores and at 2M on twelve.

**How it showed.** Some seconds into a cut-off, a range was split "to relieve" a node. Its four new copies read and held the whole stall, and then judged it. The backlog took 35 s to end, and alerts that the source could not change were up to 21 s late.
In the small run, a cut-off with no split had been worked off in 6 s.

**Cause.** A copy's lag leaves out the wait for a source, so the balancer took a stall for calm. It also saw the waiting twin as idle, and the scouting twin's node as slow.

**Fix.** A copy's speed counts that wait, so a stall shows no demand, and the scout's CPU is left out. That alone did not stop the split on twelve cores, where the nodes were uneven before the stall.
So a copy that stands still with no lag now counts as the start of a catch-up, in which only urgent cuts are made.

**Test.** `BalancerTest.nothingIsCutOrMovedWhileRulesWaitForASource` failed before. `SlowSourceTest.theBalancerIsToldNoDemandWhileRulesWait` covers the reports.

**Cost.** While any rule waits for a silent source, nothing moves to even the nodes out or to fill a new one. That ends with the source wait, 30 s by default.

**Left.** The balancer hears of a stall 2 to 4 s late, and a move that has begun goes on.
