# N91: a rule that threw stopped both twins and every other rule

State: fixed

**Found by** a model, as what [L5](L5-edited-message.md) had in common with any later mistake of its kind.

**Cause.** An exception in a copy's turn stopped its node. The input is in the log, so it stopped the twin too, and both again at every start. With two
voters dead, the rule could not even be removed.

**Fix.** `Mishaps` notes whose work is under way. After an exception the engine is thrown away, since rules share rows and none of it can be trusted, and the
copy loads its state again. The rules that were at work pass that stretch in 16 groups, then in smaller ones. One that throws a second time, alone, is abandoned:
its cut becomes the greatest time, which every inbox, checkpoint and merge already handles, and it reports a gap that never ends. A scout that throws is not sent out again.

**Test.** `ThrowingRuleTest` plants an exception in the middle of one rule's step, among 21 rules, and then merges shards, restarts a node and removes the rule.

**Cost.** An abandoned rule's instances on that shard are lost, where a dead cluster would have kept them for a mended release. Each exception costs a load of the
checkpoint, and finding one rule among 3,000 takes four. An exception that does not come again is only logged.

**Rejected.** Freezing the rule keeps its instances, but pins every lane's log until the disks are full.

**Later.** Other exceptions are contained too: [N2943](N2943-exception-outside-a-rule.md). Running out of heap and a failed disk still stop the node.
