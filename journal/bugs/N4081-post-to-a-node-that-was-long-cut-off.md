# N4081: a post without a time is blamed if it reached only a node that was long cut off, and that node is then lost

State: fixed

**Found by** a model that checked the proof in [N2410](N2410-posts-without-times-during-fault.md) against the limit that rested on it.

**How it shows.** A node has been cut off for a minute. A client offers it a timely capture, and is turned away. The hold's timeout is a violation. It is withdrawn if the node returns, and stands if it does not.

**Cause.** The gap for a silent node that has had no such posts lately ends 15 s after it is marked down.

**Fix.** Silence is not death, for a node as for any source. Its gap lasts until it returns, is drained, or an operator dismisses it, whether or not it has had posts. See [nodes as sources](../nodes-as-sources.md).
[N2410](N2410-posts-without-times-during-fault.md)'s first design did the same, and was dropped for its cost. That traded a false violation for fewer suspects, which is the wrong way round.

**Cost.** A node that is lost for good, with its host, makes failures on posted types suspects until it is drained. `status` says so. A process that is told to stop, or that had no posts and whose host refuses connections, still makes no gap.

**Test.** `PostLeasesTest.alsoIfItNeverReturns`, which failed before. Three tests demanded that the gap end while the node was away, and now demand that it ends once the node is back.
