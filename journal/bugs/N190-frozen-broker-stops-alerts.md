# N190: one frozen Kafka broker stops a topic's alerts, even if it holds none of the topic

State: open

**Found by** a model that tried to break the [fix of V9](V9-kafka-promises-too-much.md) with three real brokers. baf7057 does not have it.

**How it showed.** Alerts were 21 s late in three runs. When the frozen broker led a partition, one run on busy cores had no verdict for 300 s, and then 1,186 suspects. No verdict was false.

**Cause,** from logs and reading. Each look at a partition's end also describes its topic, which asks the client's least busy broker, and that may be the frozen one. Each wait of over 1 s then starts a grace, in which no look counts.

**Tried.** The guess was that the new pings of followers kept the live brokers busy. With a client of their own, alerts were still 21 s late in both runs, so that was undone. V9's fix is kept, since a false violation is worse than a late alert.

**What to try.** Describe the topic apart from the look, and start no grace for a wait that was not for the partition's own brokers.

**Test.** `KafkaFaultsTest.aFrozenBrokerWithNoReplicaHoldsUpNoAlert`, marked as expected to fail. It depends on which broker the client picks.
