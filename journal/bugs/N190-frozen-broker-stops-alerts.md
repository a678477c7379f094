# N190: one frozen Kafka broker stops a topic's alerts, even if it holds none of the topic

State: fixed

**Found by** a model that tried to break the [fix of V9](V9-kafka-promises-too-much.md) with three real brokers. baf7057 does not have it.

**How it showed.** Alerts were 21 s late in three runs. When the frozen broker led a partition, one run on busy cores had no verdict for 300 s, and then 1,186 suspects. No verdict was false.

**Cause.** Each look at a partition's end also describes its topic, which asks the client's least busy broker, and that may be the frozen one. Each wait of over 1 s then starts a grace, in which no look counts.

Kafka's admin client has one request in flight on a connection, and sends a question that any broker can answer to one with none. A look's own requests keep every live broker busy. A frozen one accepts the connection, and so
is the best choice every time.

**Fix.** Topics are described on a client that asks nothing else, all in one request, so the broker that answered last is idle. If that is the one that freezes, the question is asked again every 150 ms, and the client
then picks another. Both clients also renew their list of brokers every 5 s, and not every 5 minutes, which had been the length of the worst stall.

**Wrong guess.** The first was that the pings of followers kept the live brokers busy. With a client of their own, alerts were still 21 s late: the requests for the ends did the same.

**Test.** `KafkaFaultsTest.aFrozenBrokerWithNoReplicaHoldsUpNoAlert`. Whether it failed before depended on which broker the client picked. The tester's script, with three brokers, passes.

**Cost.** One more thread and connection in the command.
