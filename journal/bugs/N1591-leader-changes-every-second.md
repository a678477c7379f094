# N1591: a large cluster's leader changed every second

State: fixed

**How it showed.** On 256 one-core machines the lead changed some 50 times in one run, often a second apart. Each new leader began without the balancer's measurements.

**A wrong guess.** We thought that each leader was called slow, and gave way. But that starts a new generation of the controller, and the two runs had only three and one of those.
All other changes were elections within a generation, many with no new map between them.

**Cause.** Voters elected another leader after 0.75 s of silence. Every node calls a new leader at once, which probably keeps one core busy for longer than that, so one election led to the next.

**Fix.** Raft's timeouts grow with the cluster: 0.75 s up to 64 nodes, 1.5 s up to 128, 2.25 s up to 192, and then 3 s. Its clock is slowed, since its settings are fixed for a generation, during which the cluster may grow.
A leader that is called slow also keeps the lead for its first 15 s, or for 3 minutes if another voter was slow when it began.

**On 256 real machines** the leader then changed once in two minutes of collapse, and never in [a run that kept up](../hundreds-of-machines.md#after-the-fixes).

**The price.** If the leader of over 192 nodes dies, failovers wait about 2.3 s longer than before. The 3 s are a judgement, not a measured need.

**Tests.** `GrowthTest.theLeaderOfManyNodesOutlastsASecondOfSilenceButIsReplacedIfItDies`, and `FitnessReviewTest`.
