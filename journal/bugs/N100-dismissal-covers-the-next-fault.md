# N100: dismissing a `delayed` gap also dismissed the next fault

State: fixed

**Found by** a model that checked posts against the promises on real processes. baf7057 has it too.

**How it showed.** A node restarted, and the operator dismissed its gap, as the verdict asks. Seconds later another node paused for 3 s with captures in its port: six false violations, as a rolling restart could give.

**Cause.** Such a gap is logged to the end of the wait for retries, up to 17 s ahead. The lane went on counting on it after the dismissal, so it let the frontier pass the paused node, opened no gap, and narrowed the posts' bounds.

**Fix.** Any dismissal makes the lane forget its gaps, and wait for the nodes again. After `--all`, the types that had a gap need no new one until there is new trouble, since the operator has answered for the old. Without that, every post
after a dismissal would have opened the same gap again.

**Tests.** `DelayedPostsTest.aDismissedGapDoesNotStandForTheNextFault`, and `withNoNextFaultVerdictsAreExactOnceAllIsDismissed` for the healthy case.

**Cost.** After a dismissal by ID during the wait, the next post opens a gap for the rest of it.
