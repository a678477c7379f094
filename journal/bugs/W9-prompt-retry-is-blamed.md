# W9: a post without a time that was retried within a second of a power loss was blamed

State: fixed

**Found by** a model's check of promises on real processes.

**How it showed.** Six clients posted a capture 0.3 s before its deadline to a node that had just gone silent, and 0.5 s later to another. Three to five holds were false violations, and none was withdrawn.

**Cause.** Silence was noticed after 1.2 s, and only a post after that opened a gap. Another lane's gap could hold the failure back, but was then narrowed to its own keys.

**Fix.** [Leases, a watermark and one gap](../post-leases.md), which has no keys. It starts at the node's last word, and a post that came before the trouble was noticed opens it too.

Adding the recent posts' keys to the filter was weighed. It would have left [W10](W10-post-beside-a-cut-off-node.md), since no lane can know that it has seen every retry.

**Wrong guess.** I first meant to ignore nodes without a lease altogether. The silent node of this very case had never had a post.

**Test.** `PostLeasesTest.aRetryAfterALossOfPowerIsNotBlamed`, whose four cases of a second or less failed before, as did `theLossOfANodeWithoutALeaseDelaysNothing`. On real processes no false violation stands.

**Cost.** See the design. If the node had no lease, the violation is raised and then withdrawn.
