# N5251: a full table is blamed on the rule that happens to be at work

State: fixed

**Found by** reading `RuleCrashes`.

**How it showed.** An engine holds at most 16 GiB of rows, and a node 16 million sources. At either limit an `IllegalStateException` was thrown inside some rule's step. The same came again after the reload, so the shard gave that rule up for good, and lost its verdicts.

**Fix.** These limits throw `TableFullException`, which blames no rule. The copy loads its checkpoint after a pause and tries again, and `status` names the limit. The log is kept meanwhile, so nothing is lost.

**Test.** `ThrowingRuleTest.aFullTableCostsNoRule` plants the exception twelve times. Without the fix the rule was abandoned after six. No test fills a real table.

**Cost.** All of that shard's rules wait until it is split, or until a reload has shed enough sources. Before, the others went on if the blamed rule happened to be the large one.
