# W10: a client that was cut off together with its node was blamed, with no gap

State: fixed

**Found by** a model's check of promises on real processes. [N414](N414-client-cut-off-with-a-minority.md) is the same.

**How it showed.** A capture reached its node 3.2 s before the deadline and got a 503. It was accepted when the cut healed after 30 s. The only verdict was a violation.

**Cause.** Lanes forgot a node 15 s after it was marked down. On its return it told only when it had last turned a post away, and the lane counted from then.

**Fix.** A node's [lease](../post-leases.md) is in the lane's log, and only its own word, its restart, its removal or `gaps dismiss --all` ends it. The gap goes on until then, through failovers.
Any node keeps the whole stretch in which it turned posts away until each lane has logged it, so one without a lease withdraws the violation when it returns.

Only reporting that stretch was weighed. The false violation would have stood for as long as the cut.

**Test.** `PostLeasesTest.norIsAPostThatIsCutOffWithItsNode` and `aLostHoldersGapOutlivesFailoversUntilItIsDrainedOrDismissed`. All four cases failed before.

**Cost.** A holder that is lost for good makes failures on posted types suspects until an operator acts. `status` names it.

**Left.** A node without a lease that is cut off, and is lost with its disk before it is heard again, tells nobody. Its clients count as having reached no node. One that only restarts [does tell](N684-cut-off-node-restarts.md).

## Why no design can know

This holds for a node without a lease that never returns with its disk. In one history it dies at the cut, and the client's event happens late. In another it turns a timely post away behind the cut, and is then destroyed.
The other nodes get the same messages in both, and the same post without a time.
The only safe answer is a gap for as long as any node is down, even one that has had no such post for 10 minutes. That would take true violations from every cluster that loses an idle node, so [leases](../post-leases.md#choices) draw the line.
