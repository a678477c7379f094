# N270: a node that restarted while it was cut off still made clients wait

State: fixed

**Found by** a model that tried to break the fixes of [N222](N222-drained-node-delays-retries.md) and [N224](N224-cut-off-node-keeps-posts.md).

**How it showed.** About 70 false violations in each of two runs. Each capture had got a 503 with `Retry-After: 1` from that node, which the lanes had long forgotten.

**Cause.** I had mended two ways for a node to be unheard, and not the kind. Lanes may hear of no node that is not ready, whatever the reason.

**Fix.** Each of those answers has `Retry-After: 0`.

**Test.** `UpAndNodeTest.aNodeThatIsNotReadyKeepsNoClientWaitingEither`.

**Cost.** While a whole cluster starts, a client that obeys the header retries without a pause.
