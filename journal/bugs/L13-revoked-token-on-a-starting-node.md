# L13: a starting node obeyed a revoked admin token

State: fixed

**Found by** a model's review of the server, reproduced on real processes.

**How it showed.** A token was revoked while a node was down. As the node started, that token set the retention to 1 s, which dropped every verdict.

**Cause.** The token was checked once, against the list in the node's folder. The request then waited for the controller, which carried it out.

**Fix.** `Revocations` refuses every route that needs a token with 503 until the process has had a map from the controller. Before an admin's request, the node
also asks the controller for its newest map, and checks the token again. That covers a node that was paused, which the first design missed.

`status`, `/metrics`, `join`, `vouch` and `override` are how a cluster without a controller is brought back. They go on by the folder's list if no controller answers.

**Test.** `SecuredClusterTest.aNodeThatWasDownWhenATokenWasRevokedNeverObeysIt`. The reviewing model's script passes.

**Cost.** On a secured cluster each admin's request takes one more round trip to the controller, and 3 s more while there is none.

**Later.** Those five requests trusted what the node last heard. Since [N2719](N2719-paused-node-obeys-revoked-token.md), the three orders take the cluster's key.
