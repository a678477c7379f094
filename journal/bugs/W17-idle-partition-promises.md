# W17: an idle Kafka partition promised all but the last second

State: fixed

**Found by** a model that tried the product with a real Kafka and Debezium.

**How it showed.** A connector was stopped for 10 s. Twenty holds had been captured in time, and their captures reached Kafka when it came back. By then all twenty had been paged as violations. They were later withdrawn.

**Cause.** `--max-delay` was 1 s by default. So the command promised, for producers that it knew nothing of, that no record over a second old was to come. Kafka's own producers retry for two minutes.
[V9](V9-kafka-promises-too-much.md) had added a case for each fault that a broker shows, but a producer that is down shows on no broker.

**Fix.** There is no default. `kafka` exits with 2 unless it is given `--max-delay`, or the new `--progress records`, with which a partition promises only as far as the times in its records.
[The decision](../kafka-progress.md) has the options. The command's own exit needed no change: it has never closed a partition's source, so rules wait for its successor.

**Tests.** `KafkaTest.itDoesNotStartUnlessItIsToldHowLateRecordsMayBe`, and `aWriterThatStopsIsWaitedForIfItsRecordsAreFollowed`, which also restarts the command and plants a true violation. `PartitionTest` and `RelayedEventsTest` have the promises.

**Cost.** Every command line that lacked `--max-delay` must change. A safe delay makes the alerts that Kafka could avert that much later.

**Limit.** A record that is later than the operator stated is late, like any source's that breaks its promise: the violation that it would have averted is reported, and then withdrawn.
