# N37: a revoked admin's order was carried out after a cut of a few seconds

State: fixed

**Found by** a model that was asked to break the fix of L13. Release baf7057 has it too.

**How it showed.** A node was cut off, and a token was revoked. The token sent an order to that node, the cut healed 4 s later, and the controller obeyed.

**Cause.** The node asked the controller for its newest map, and ignored that no answer came. The order then waited for the controller by itself. I had meant only the
five requests that bring a controller back to go on, and had tested only a starting node.

**Fix.** With no answer, every other order gets 503.

**Test.** `SecuredClusterTest.aNodeThatCannotAskTheControllerTakesNoOrderThatCouldBeCarriedOutLater`.

**Cost.** A secured cluster with no controller cannot retire a source or dismiss a gap. `join`, `vouch` and `override` must work with no controller, and since [N2719](N2719-paused-node-obeys-revoked-token.md) take the cluster's key then.
