# N163: sources of instances that had ended made a healthy cluster refuse events

State: fixed

**Found by** a model that tried to break the last [fix of L6](L6-keys-and-names-fill-lanes.md), which caused it. No release has it.

**How it showed.** Each event had its own source name, and at most 200,000 instances lived. Nodes of 1g said that they were out of memory, and refused posts for 85 s.

**Cause.** The whole table counted, and it was renewed only at twice what it had kept, which lay beyond the budget. Each copy then moved at its next checkpoint, up to two minutes later.

**Fix.** A table is renewed halfway to what fills the budget, at the latest. Past the half, copies make checkpoints every 5 s until they have moved.

**Test.** `SourceTablesTest.sourcesThatHaveGoneAreShedBeforeTheyFillIt`. **Cost.** A node with that many sources reloads its copies about once a minute.
