# N23: a node that woke from a pause applied an old `rules apply` over later ones

State: fixed

**Found by** a tester of the operator's commands, a model, on real processes.

**How it showed.** A node was paused as it compiled. The command went on to another node, and the operator then corrected a limit. When the node woke, the old limit came
back, and gave a false violation.

**Cause.** A request that another change has overtaken is merged again, so that two teams both keep their files. It had no deadline.

**Fix.** A request that is over 20 s old is not started or merged again; commands wait 25 s for a node. And any admin's request that may have lain unread for 10 s gets 503,
since an old retention or destination would have done the same.

**Test.** `RuleChangesTest.aNodeThatWakesDoesNotApplyARequestThatOthersHaveOvertaken`.

**Within those 20 s** a client of its own could still give up on a node, apply twice elsewhere, and be overtaken. Two more checks close that.

| Check | Covers | Test in `RuleChangesTest` |
|---|---|---|
| A request gets 503 if a file that it would overwrite has changed since the node read it. Changes to other files are still merged | Any client, if the node is held up after it has read the request | `norDoesOneThatWasHeldUpForOnlySeconds` |
| With `if_change`, a request is refused after any later change | Any delay, for a client that sends it | `aRequestThatNamesTheChangeItFollowsIsRefusedAfterAnother` |

**Left.** Without `if_change`, a request that is delayed before the node reads it is the same bytes, at the same moment, as a new request to go back to the old text. No design can tell those apart.
Such a request is also applied if the file was changed and changed back while the node held it.
