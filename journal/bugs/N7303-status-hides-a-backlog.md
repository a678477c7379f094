# N7303: `status` hid a backlog, or said that it would end in 0 s while nothing moved

State: fixed

**Found by** a tester (a model) in every backlog with a kill, and by the main job on six machines.

**Cause.**

- The lag was listed only if nothing else was, or if every lane answered and none had a type that lagged. So a failover, a silent source or a stated delay hid it.
- The speed was a running mean of changes in lag, with losses cut off at 0. A copy that reads its input again has a lag of decades for one report, and the way back counted as speed for minutes.
- A lane blamed the shards also when it was only taking its sources' older events first.

**Fix.** A lag of over 10 s is always listed. The speed is how far the copy's latest cut has moved, in the last 20 s or the last 6 s, whichever is slower. The wait says "stands still", what is lost in a minute, or when it will end.
Each lane reports its allowance in time and in bytes. The wait gives the least of each, and a lane that pushes back says which has run out.
The first version still listed no lag while both twins of a shard were down, as a run on real nodes showed. The lanes now give that.

**Test.** `BacklogInStatusTest`, `HeadwayTest`, and two in `ReportedLagsTest`.

**Cost.** If one silent source holds up every rule, `status` lists both the source and the lag.
