# N4200: a pause between the readings of two clocks shifted cluster time

State: fixed

**Found by** `LocalFaultsTest.promisesSurviveAnEmptyDiskAndTheLossOfEveryNode`, which broke `TIME_RUNS_TRUE` once at
commit 83d57ff5, on crowded cores.

**How it showed.** After all nodes were killed, cluster time went on about 10 ms behind, and was not called a guess. The
leader's log had three votes. Its own claimed to be within 6 µs, and the other two were 9 and 11 ms later. A timer that
spans such a restart runs long by that much, which can turn a verdict.

**Cause.** `ClockMemory` saved cluster time beside the wall clock and the monotonic clock, but read it first. That
reading sometimes opens `/proc/uptime` before it returns, where a crowded machine readily takes the core away. Both
other clocks were then later by the pause, so they bore each other out after the restart. The run's last save was
overwritten, so this is inferred from the votes, and from a test that gives the same signs. The first suspect was the
fix of [N3961](N3961-releases-could-not-read-each-others-probes.md), which had just changed the votes. It had no part in
it.

The same kind was in three more places: the snapshot that dates posts which a node refused before it had the time, the
dating from that snapshot, and `PostDesk`, which dated a post's arrival too early by such a pause.

**Fix.** `ClusterClock.offsetNs` gives the distance to the monotonic clock from one reading. Where the wall clock or the
uptime is needed too, `AtOneMoment` reads again if the thread was held up, as `ClockLeads` alone did before.

**Test.** `ClockMemoryTest` holds the thread up after each of its readings in turn. 10 of its 72 cases fail without the
fix. `LocalFaultsTest` is unchanged.

**Cost.** Two more readings of the monotonic clock for each save and vote. No format or message changes.
