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

**A post that comes only afterwards.** If a node is silent and the first post comes over 1.2 s later, that post may be a retry. Violations have been reported by then, and the gap for all posted types withdrew them.
Nodes now report their last post of each type (`LastPosts`), and so does the watermark. Once a lane has let the suspected stretch be judged, each type gets its gap only when it is posted within the time for retries.
So a `charge` withdraws no timeout of a hold. Every event that was held up and comes in that time is still covered, by its own post, and [a backlog extends the time](N8901-a-backlog-behind-a-retry-is-blamed.md). Before the stretch is judged the gap is for all types, as it withdraws nothing.

It costs up to 64 names in each report. A node of 0.4.0 tells only one time, which stands for all types.
Each post copies that list at its node and at its lane. In a plain loop, one run, that took 0.12 µs with one type, 0.16 with 4, 0.47 with 16 and 1.6 with 64. So it stays a value that messages can share.

| Option that lost | Why |
|---|---|
| Hold the posted types until the time for retries is over | The same failures become suspects, only without the page. Alerts would wait up to 16 s after every slow failover, with no post in sight |
| The suspecting lane tells all lanes, and each covers its own posts | It needs a handshake before any frontier moves. The reports already carried the last post's time to every lane |

**Left.** The post's own type has its gap for all keys, so a capture of one hold withdraws the timeout of another: `norForAPostOfAnotherKey` is expected to fail.

**That cannot be fixed without a false violation.** Take a silent node, a hold `a` whose deadline passes meanwhile, and one capture of another key just afterwards.

| | Run A | Run B |
|---|---|---|
| The capture that comes | Is new | Is the prompt retry of a client that was cut off with the node |
| The capture of `a` | Never happened | Happened in time, and is queued behind that retry. The client sends it a minute later, or dies first |
| The violation | Is true | Is false |

No packet of that client reached the silent node, and a plain post says nothing of its past. So the cluster gets the same messages in both runs, for as long as B's client keeps the second capture. When that does come, it is like a capture that is truly late.
Whatever lets the violation stand in A lets it stand in B, and blames a client that retried promptly. `aRetryStandsForLaterPostsOfItsTypeHoweverLongTheirClientKeepsThem` is run B, and has the same start as the test that is expected to fail.

The same holds for types, and narrowing by type did make a false violation ([N8901](N8901-a-backlog-behind-a-retry-is-blamed.md)). But a backlog has few types, and new keys until its end.

| Design with keys, on paper | Beside run B |
|---|---|
| Each post in the time for retries is also logged as a chain of late events, of 2 s each | A late event that starts a deadline is a suspect. So each healthy hold in that time would make several, to save the violations of a few seconds |
| The gap has no keys, and only its withdrawals do | A shard then counts the stretch as allowed for, so a node that later tells of a post which it kept out would withdraw nothing. And violations would stand inside a gap that is reported for all keys |

A second trouble within the time for retries joins the first, and its gap starts with that.

**Tests.** In `PostLeasesTest`: `aTrueViolationIsNotWithdrawnWhenANodeWithoutALeaseFails`, `norWhenItFallsSilentWhilePostsAreComing`, `aPlannedRestartWithoutALeaseIsNoGap` and `norForAPostOfAnotherTypeJustAfterItsSilence`.
`butARetryThatComesThenWithdrawsWhatItAverts` guards the other side.
