# N1323: the cluster guesses the time though some clocks ran on

State: fixed

**Found by** seeds 6900000130 and 6900000210 of the simulator, at `f29c649f`: 2 of 250 with only kills, losses of power, suspensions and delays. With all faults, 10 of 13,500 seeds showed it.
Each is a `clock` gap, and no verdict is false. Any change gives a seed another history, so it kept turning up in seeds that had passed. A tester's run of three power cuts on real processes had it too.

**Cause.** [N490](N490-time-comes-back-10-ms-behind.md) left an election two outcomes: exact to 2 ms, or a guess, which is a gap of unknown size. But in these runs the time was neither. It was known, to a few milliseconds more:

| Seed | Why no vote was within 2 ms | The best |
|---|---|---|
| 6900000130 | All six nodes were killed and suspended on a slow network. A suspension leaves only the uptime, which counts in 10 ms | 8.96 ms |
| 62000310 | Both nodes that were left had been suspended, and the emitters had gone long without a reading | 7.9 ms |
| 8000000344 | Three outages in a row, after each of which the emitters knew the time less well | 2.03, 2.8 and 4.3 ms |
| 6900000210 | The votes took 73 ms to reach the leader | 37 ms |

No better choice among the votes can help there: the knowledge does not exist. Two earlier fixes each spared one more arrangement of votes, and so moved the symptom to other seeds.

**Fix.** An election's error of up to 100 ms is added to every bound (`TimerError`), by the field that a lean of the clock already used. An event that close to a deadline then races with it, which is all that the error can change.
Nodes save it with the time, and tell it to a new leader, so it outlasts failovers and further outages. Errors add up, and beyond 100 ms the time is a guess as before.

It ends with the longest duration that any rule measures, or after 100 s for each millisecond, whichever is sooner. By then it is 10 parts in a million of any timer that spans the outage, which is less than clocks drift, and drift that all clocks share is [not covered](../../docs/limits.md) anyway.

**Weighed.** N490 had turned this down, because bounds would be wide for days and each leader would have to inherit them. The second limit answers the first objection: 10 ms last for 17 minutes at most.
Adding the error only to the timers that span the outage is more exact, but needs a second kind of input in the engine.

The limit was 50 ms at first, and seed 8300500008 then guessed behind a delay of 123 ms one way. Any limit leaves a guess on a network that is slow enough. This one is set by cost: bounds of 170 ms make a match 1.7 times as dear.

**Tried, and taken back.** In commit `f693bc0d` the leader passed its unchecked time on to restarted nodes, and only a later leader that had nothing better guessed. The guess then only came later.

**Kept from before.** A leader that would have a rough time runs on its own witness, if that is exact, was set in the last 10 s, and lies within the trip of a running clock's vote.

**Test.** `ClockHolesTest.anOutageThatOnlyACoarseUptimeMeasuredWidensBoundsAndIsNoGap`, `ClusterTimeTest.anElectionsErrorOutlastsItsLeaderAndAnOutageAndEndsWithTheLongestTimer`, `ClockKeeperTest`, and seeds 6900000130 and 62000310, which failed before. No seed is excused for it now.
The simulator's oracle allows the wider bounds only after a restart together with a fault that hinders clocks, and allows a gap no more often than before.

**Cost.** While bounds are wider, untagged events of different sources race over as many more milliseconds. Below level 3 the time is still a guess, since a leader of 0.3.0 would forget the error.
