# L4: a true override forgot failovers, rules and revocations

State: partly fixed

**Found by** two models: one followed the runbooks on real processes, and one tested a suspicion from reading.

**How it showed.** A machine's only voter died, the cluster went on, and then the other machine was lost for good. `override` and `vouch`, with every
promise true, lost events that were on a surviving disk. A rule, a destination and a revocation were forgotten, and shards waited for ever for the rule.

**Cause.** A node without a vote wrote the map only for a new generation or new addresses. The override started from that, and disowned the newer files.

**Fix.** Such a node appends every committed map that it learns to a second ledger (`LearnedMaps`), and offers it after a restart. The finder's trial, which
wrote the whole map at each failover, missed changes of rules and settings, and would cost a large cluster far more.

**Test.** `PartedHistoriesTest.anOverrideStartsFromAllThatANodeWithoutAVoteHadLearned`. Both first reproductions pass.

**Cost.** One small synced write on each such node for each new map, and at most one at a time.

**Left.** A backup starts to serve a new segment as soon as its primary does, which can be before the controller's push reaches it: a few milliseconds, up to a second if the push is lost,
and for as long as it is cut off from the leader. If it loses power in that time, and every node that knew of the failover is lost for good, the override still starts from the old segment,
and a plain vouch loses what was accepted since. `vouch --restored` makes that a gap. `OverrideAfterFailoverTest` has the case, marked as expected to fail.

Two ways to close it were weighed, and neither was built. Making the backup wait for the stored map slows every failover, and stops a lane whose backup is cut off from the leader. Taking a later
segment on disk as a sign of loss gives needless gaps, since failed attempts leave those too, and the vouched node need not be the one that has it.
