# N23: a node that woke from a pause applied an old `rules apply` over later ones

State: fixed

**Found by** a tester of the operator's commands, a model, on real processes.

**How it showed.** A node was paused as it compiled. The command went on to another node, and the operator then corrected a limit. When the node woke, the old limit came
back, and gave a false violation.

**Cause.** A request that another change has overtaken is merged again, so that two teams both keep their files. It had no deadline.

**Fix.** A request that is over 20 s old is not started or merged again; commands wait 25 s for a node. And any admin's request that may have lain unread for 10 s gets 503,
since an old retention or destination would have done the same.

**Test.** `RuleChangesTest.aNodeThatWakesDoesNotApplyARequestThatOthersHaveOvertaken`.

**Left.** A client of its own that gives up on a node within 20 s, applies twice elsewhere, and all within that time, can still be overtaken.
