# L4: a true override forgot failovers, rules and revocations

State: fixed

**Found by** two models: one followed the runbooks on real processes, and one tested a suspicion from reading.

**How it showed.** A machine's only voter died, the cluster went on, and then the other machine was lost for good. `override` and `vouch`, with every
promise true, lost events that were on a surviving disk. A rule, a destination and a revocation were forgotten, and shards waited for ever for the rule.

**Cause.** A node without a vote wrote the map only for a new generation or new addresses. The override started from that, and disowned the newer files.

**Fix.** Such a node appends every committed map that it learns to a second ledger (`LearnedMaps`), and offers it after a restart. The finder's trial, which
wrote the whole map at each failover, missed changes of rules and settings, and would cost a large cluster far more.

That left a hole, which a simulator test then showed: a backup serves a new segment as soon as its primary does, perhaps before the controller's push reaches it. So each of a pair also
syncs an `opening` with the segment's start. After a restart, an entry past that start proves that the segment was accepted, and the node has the controller accept it again
(`ForgottenSegments`). Making the backup wait for the stored map was rejected, since it slows every failover and stops a lane whose backup is cut off from the leader.

**Tests.** `PartedHistoriesTest.anOverrideStartsFromAllThatANodeWithoutAVoteHadLearned`, and `OverrideAfterFailoverTest`. Both first reproductions pass.

**Cost.** One small synced write on each such node for each new map, and at most one at a time. One more small file in each segment, written beside its head.

**Left.** An override can only use what the remaining nodes have. A rule or a revocation that none of them had heard of is lost with the voters. No design can know of a decision whose every copy is gone.
Waiting for every node before answering would let any node that is down stop a revocation. So [operations](../../docs/operations.md) says to repeat recent changes after an override.

## Segments that no stored map led to

`ForgottenSegments` put a segment back only if the map had the one before it, and still named its node. Otherwise the node deleted it. It also ran only after a restart, and raced with any other seal.

It is gone. The override itself now asks every node for the segments that it has served and that its map lacks (`ServedSegment`), and starts from a map that has them. Nothing can race with that, and no node has swept its files yet.
An `opening` holds the log's whole chain and its members, so the segments between need not be known. The first one of a log holds the whole map, which covers a lane that no remaining node had stored.

Letting each log put its chain back later was rejected: by then the map's open segment may be a newer one, with accepted events, and a chain forgets the trimmed segments that would tell.

Two more cases of `OverrideAfterFailoverTest` take back every write of a map since before the moves. Both failed before. An `opening` is about a kilobyte larger.
