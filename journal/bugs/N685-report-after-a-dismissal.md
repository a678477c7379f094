# N685: after a dismissal, a returning node's report of posts that it had turned away withdrew nothing

State: fixed

**Found by** a model that tried to break the fix of [W10](W10-post-beside-a-cut-off-node.md) on real nodes.

**How it showed.** A cut-off holder of a lease gave a timely capture a 503. `gaps dismiss --all` turned the suspect into a violation, which still stood after the node had returned and told of that post.

**Cause.** A lane does not log a stretch that its last gap covers, and took the dismissed gap for such cover.

**Fix.** A dismissal of all gaps leaves no cover. One of a single gap still does, since the silent holder would otherwise bring that gap back at once.

**Test.** `PostLeasesTest.aHolderThatReturnsAfterADismissalStillWithdrawsWhatItKeptOut`.
