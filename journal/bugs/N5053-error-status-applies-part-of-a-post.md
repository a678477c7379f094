# N5053: A post got an error though it was applied, so a shipper's retry counted twice

State: fixed

**Found by** a tester, which is a model, with syslog-ng posting log files. After the shipper stopped for 20 s, its batches had late lines and got
422. It sent them again, and 36 single refunds became violations. Reading showed that a 503 or a 500 could also follow a post that was taken.

**Cause.** 422 meant "the other lines were taken", and 503 "all or nothing". A shipper reads only the status.

**Fix.** A post with no key or numbers gets 200, with its refused lines, if any event was taken. If the node cannot tell, it closes the connection with no
answer. [The design](../answers-for-log-shippers.md) has the options and figures. Relayed logs are numbered, so their retries were already safe.

**Test.** `ShippedPostsTest.onlyAPostOfWhichNothingWasTakenGetsAnError` and `aPostThatMayYetBeTakenGetsNoError`. The first failed without the fix. So did an
earlier form of the second, which demanded no answer at all.

**Left.** A retry after no answer may still be applied twice. That is only a suspect if a fault of the cluster was the cause. If the network lost the answer, or the post had
`on_arrival=true`, nothing tells.
