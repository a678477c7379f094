# N7550: a distant client was an endless gap, and two kinds of stated wait covered too few types

State: fixed

**Found by** a tester, which is a model, in the unreleased fixes of [N6958](N6958-posts-behind-lost-packets-swap.md) and [N7500](N7500-stated-wait-doubts-every-type.md).

**How it showed.**

1. A client 250 ms of round trip away posted without times every 2 s on one connection. No packet was lost, yet all posted types had an endless `delayed` gap.
2. A numbered client was idle while another sent 8,500 posts with idempotency keys. It then stated a wait of 5 s, and an event of another type that was queued behind that post gave a false violation.
3. The same happened with no other client, if the post that stated the wait got a 400.

**Cause.**

1. `SilentClients` gave a keep-alive probe 200 ms to be answered, whatever the distance. Since N6958, one missed probe and then a post make a gap.
2. The lane had kept only the client's receipt, which has no types.
3. Only a post that was accepted logged its client's wait for the client's other types.

**Fix.**

1. Both probes get the connection's smoothed round trip on top. Asking whether the first probe was answered lost: a post that ends a short cut is also heard before the second probe.
2. A source that comes back from its receipt is declared to have sent all that its token allows, or else every posted type. That is in the log, so it holds for later posts and after a failover. Types in receipts would have needed a new format.
3. A refusal or a conflict logs the same gap as an accepted post.

**Test.** `SilentClientsTest.aDistantHostHasItsRoundTripToAnswer`, and `StatedWaitsTest.evenIfTheLaneHadKeptOnlyTheClientsReceipt` and `orBehindOneThatIsRefused`.

**Cost.** A cut is noticed one round trip later. The long waits of a client that was once set aside put more types in doubt than it sends.

The refused body with no line that could be an event is [N8501](N8501-waits-that-covered-too-little.md).
