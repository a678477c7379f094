# N951: the failure or restart of a node that has had no post withdraws true violations

State: partly fixed

**Found by** a model that ran real nodes under load, with two clients that post events without times. It showed in each of four runs: a restart by `node can-stop` and SIGTERM, SIGTERM with a second fault,
a cut, and the loss of a zone. Each withdrew 2 to 4 true violations of the one rule that used posted types. Each withdrawal left a suspect, and rules that only emitters feed kept all theirs.

**Cause.** Lanes did not wait for a node without a [lease](../post-leases.md). They asked it once a second, and took it for silent after 2.2 s. A client may have tried it meanwhile, so the `delayed` gap starts at its last word.
By then the failures of those seconds have been reported, and a gap that is announced late withdraws them.

The same check saw no such withdrawal at 8f41992a, and this logic has not changed since. The likely reason is that a failover used to hold all rules until the gap was known. That was not measured.

**Fix.** Two kinds of trouble had been taken for one.

| The node | A client that tries it | Now |
|---|---|---|
| Was told to stop, or its host refuses connections within 0.5 s of the first unanswered question | Is refused at once, and turns to another node | No trouble. Any pause is the client's own |
| Is silent | Waits for its timeout | While posts are coming, the posted types stay at its last word until the silence counts as trouble, which takes 1.2 s. The failures of that stretch are suspects from the start |

The last word must be newer than what has been judged. So while any lease runs, lanes ask every node each 0.4 s, in place of each second. They ask at the same moments, or one lane's gap would start before another's and withdraw what lay between.

| Option that lost | Why |
|---|---|
| No trouble at any node without a lease | [W9](W9-prompt-retry-is-blamed.md) would be back |
| Hold for a silent node whether or not posts are coming | An idle node would delay alerts that stand, and a retry may come 10 s later anyway |
| Withdraw only for the keys that are posted afterwards | It claims to know every retry, as the narrowing did that caused [W10](W10-post-beside-a-cut-off-node.md) |

**On four real nodes,** one client posted 18 true violations a second to one node, and each other node met one fault. Nothing was withdrawn.

| Fault, for 9 s | Posted | Violations | Suspects |
|---|---|---|---|
| SIGTERM, and a restart | 512 | 512 | 0 |
| SIGKILL, and a restart | 541 | 541 | 0 |
| SIGSTOP | 536 | 188 | 348 |

**Found on the way.** The new timing made `orOneThatLostPowerJustAfterItsAnswerOrBeforeIt` fail. A link that healed delivered a dead process's request for a lease, a minute late, and the node's whole absence became a gap.
A report that is over 5 s old now counts as a last word only from the process that the lane knows already.

**What remains.** If a node is silent and the first post comes over 1.2 s later, that post may be a retry. Violations have been reported by then, and the gap withdraws them. A holder's planned restart is still a gap, which withdraws nothing.

`norForAPostOfAnotherTypeJustAfterItsSilence` is expected to fail for that. Two ways out were worked through on paper, and neither was built:

| Option | Why not |
|---|---|
| Hold the posted types until the time for retries is over | The same failures become suspects, only without the page. Alerts would wait up to 16 s after every slow failover, with no post in sight |
| Once that time has been judged, give each post a gap for its own client's types | The lane that suspects the trouble is seldom the post's, so promises would have to carry types. It saves nothing for the post's own rules, and the manual promises one gap for all posted types |

**Tests.** In `PostLeasesTest`: `aTrueViolationIsNotWithdrawnWhenANodeWithoutALeaseFails`, `norWhenItFallsSilentWhilePostsAreComing` and `aPlannedRestartWithoutALeaseIsNoGap`.
