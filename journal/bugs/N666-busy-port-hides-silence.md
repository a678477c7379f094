# N666: on a node with many HTTPS clients, a dead source held its rules for six times the source wait

State: fixed

**Found by** a model that tried to break the fix of [W1](W1-bystanders-of-a-failover.md) on real nodes.

**How it showed.** 256 clients posted in a loop, each time on a new connection, and were answered in 0.33 s at the median. With `--source-wait 5s`, a dead source was called silent after 29 s. Release 8f41992a took 7 s.

**Cause.** Lanes counted no silence while any client had waited 50 ms for its handshake. But a queue of 0.3 s can hide a source for only 0.3 s.

**Fix.** The count stops only while a client has waited over 1 s.

**Test.** `WaitingClientsTest.aQueueThatIsNeverEmptyButMovesKeepsNobodyLong`, whose clients wait 0.4 s each.

**Left.** While a node keeps clients waiting for longer, a dead source is waited for as long. Alerts are then late, and none is wrong.
