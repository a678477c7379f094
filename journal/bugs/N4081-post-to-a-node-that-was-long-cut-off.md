# N4081: a post without a time is blamed if it reached only a node that was long cut off, and that node is then lost

State: open

**Found by** a model that checked the proof in [N2410](N2410-posts-without-times-during-fault.md) against the limit that rested on it.

**How it shows.** A node has been cut off for a minute. A client offers it a timely capture, and is turned away. The hold's timeout is a violation. It is withdrawn if the node returns, and stands if it does not.

**Cause.** The gap for a silent node that has had no such posts lately ends 15 s after it is marked down.

**Why it is no limit.** N2410 proves that a client which reached no node cannot be told from healthy traffic. Here the cluster knows that a member is missing, so it could go on doubting. That is a choice.

**Tried.** N2410's first design did so. The other nodes get the same bytes whether that member is dead or cut off. So every lost node then blinded the posted types until an operator drained it, and the design was dropped. A fix needs the sender's help, such as a time or a mark on a retry.

**Test.** `PostLeasesTest.alsoIfItNeverReturns` is expected to fail.
