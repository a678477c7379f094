# N2719: a paused or cut-off node obeyed a revoked token

State: fixed

**Found by** a tester, which is a model, with `finds/teams/paused_node_obeys_revoked_token.py`. It also closes what [L13](L13-revoked-token-on-a-starting-node.md) and N37 left.

**How it showed.** A post that was sent after `revoke` had returned got 200 when its node woke, and was judged.

**Cause.** Only orders asked the controller. Other requests trusted the last map, however old, and so did `join`, `vouch` and `override` when no controller answered.

**Fix.** From level 2, a secured node asks the voters and three other nodes once a second which tokens they know to be revoked. Their answers give it a lease of 3 s, without which it waits and then answers 503.
`revoke` tells every node, and waits out the lease of any that does not answer. With no controller, the three orders take the cluster's key.

I first meant to take the lease from the leader's heartbeats. But events and alerts must flow with no leader, and a node that has lost only its link to the leader would refuse them.

**What cannot be known.** Two nodes that hear only each other cannot tell whether the rest are down, when they must accept events, or are running and have revoked a token. So they go by what both know.
A lone node cannot tell either, and must still say what is wrong, so `status` and `/metrics` go by its own list.

**Test.** `SecuredClusterTest.aNodeThatWasPausedObeysNoRevokedTokenAndGivesNoOldRules` and `aNodeThatCannotAskTheControllerTakesNoOrderThatCouldBeCarriedOutLater`.

**Cost.** Up to eight small questions a second from each secured node. `revoke` takes 3 s while a node is down. A node that hears no other serves no verdicts.
