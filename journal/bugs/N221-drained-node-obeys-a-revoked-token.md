# N221: a node that was drained while it was down obeyed a revoked token

State: fixed

**Found by** a model that followed the runbooks on a secured cluster.

**How it showed.** A dead node was drained, a token was revoked, and the machine booted again. It gave that token the cluster's status, and the controller carried out the token's `join`.

**Cause.** A node takes revocations from the maps that it runs, and a drained one runs none. The paths that must work without a controller then pass on the list that it had stored.

**Fix.** A drained node serves no token at all. One that was drained while it ran had the same hole, for tokens that read and were revoked later.

**Test.** `SecuredClusterTest.norDoesOneThatWasDrainedMeanwhile`. **Cost.** None.
