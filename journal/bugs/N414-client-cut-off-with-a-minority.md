# N414: posts without times from a client that was cut off from the cluster, or from one node, were blamed

State: fixed

**Found by** a check of promises on real nodes, in one run of two.

**How it showed.** A client was cut off for 45 s, together with one node of five. Three orders had been opened just before, and their settlements were posted just after. Each was first a suspect of a `delayed` gap, and then a false violation.

**Cause,** from the record and from reading. Retries are awaited for 15 s after a node is marked down. The gap is then narrowed to the keys that were posted in it, as [V21](V21-delayed-gap-blinds-every-key.md) describes. This client could reach
only a node that was cut off, so its retries came after that. The other orders of that moment were probably spared because their openings were in the filter.

**A second form,** also in one run of two. Clients could not reach one node, which its peers could. One post to it timed out and went to another node, and four timeouts were false violations. No node saw any trouble, so there was no gap.
That is time on the network, which [the manual](../../docs/reference/http.md) leaves out of a post's bound. Emitters that take a detour show such a fault, so it is not always unknowable.

**Weighed at first.** Not narrowing while a member is down would cover it, but would blind rules for every key whenever a node is lost for good. The node that turned the posts away could report that when it returns, but by then violations may be out.

**Fix.** Both of those, with the first only for nodes that have lately had posts: see [W10](W10-post-beside-a-cut-off-node.md), which has the tests. The second form is a stated limit: a post whose client reached no node counts as later. [N2410](N2410-posts-without-times-during-fault.md) proves that no node can know of it.
