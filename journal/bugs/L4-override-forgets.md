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

**Left.** Nothing waits for that write, because a node with a full disk must still follow the map, and a failover would take one sync longer. So a decision
from the last few milliseconds before a power cut can be missing, if every voter that had it is then lost for good.
