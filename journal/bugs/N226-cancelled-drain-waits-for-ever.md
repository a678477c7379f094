# N226: `node drain` waited for ever once its drain was cancelled

State: fixed

**Found by** a model that followed the runbooks.

**Cause.** The command asked only whether the node was still a member.

**Fix.** It exits with 3 once the node has not been draining for 5 s. It waits that long because the node that it asks may not have heard of the drain yet.

**Test.** `UpAndNodeTest.aDrainThatIsCancelledEndsItsCommand`. It is skipped in a run whose drain ends before the cancel. **Cost.** None.
