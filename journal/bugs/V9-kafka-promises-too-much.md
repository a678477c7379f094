# V9: Kafka partitions promised too much

State: fixed

**Found by** a model, in a review of the feeds that it then reproduced on real brokers. Each gave false violations.

| When | Cause | Fix |
|---|---|---|
| A follower crashed | The end that Kafka tells stood still for 9 s, and looked idle | The look also asks for the record with the greatest timestamp. A leader declines to name one that is not replicated, and such a look promises nothing |
| The same, while an older record had the greatest timestamp, even a deleted one | The leader names that record, and so looks idle | Each look also asks every follower in sync for its features, which takes no rights and works on any version. Without an answer in 0.7 s it promises nothing |
| The same, on a partition that had been idle for 45 s | The limit on how long records can be hidden counted from the last record | It counts from the last look that hid nothing |
| Too few replicas were in sync | Producers were turned away, and the partition looked idle | The look compares the replicas in sync with `min.insync.replicas` |
| The same, and the command lacked `DescribeConfigs` | It took the setting to be 1 | It takes it to be every replica |
| A leader's host vanished | Producers wait 30 s for it, and got 5 s. One that was idle starts that wait with its next record, for up to 5 minutes | If the epoch has changed, promises lag by 35 s for that long |
| The same, on a quiet partition | The promise stood still for longer than the source wait, so the records that it waited for were late | It moves by 1 ns a look |
| A partition was added | The others promised on for 5 s | No look counts until all partitions are registered |
| Ignored records had a `time` to come | It was taken as a promise | A record promises no more than its Kafka timestamp |
| Cluster time was off the wall clocks | The bound lacked that | The node adds it |
| A type was declared while the command was down | See V35 | |
| A record was from the future | See V33 | |

Registering an added partition was not enough: one false violation stayed. Its first records were late in their own lane, whose frontier nothing had held. So if it has records by then, an older partition logs that moment as a gap.

The admin client cannot ask for a leader's true end without rights on the whole Kafka cluster. The greatest timestamp needs only those on the topic. The consumer also waited 30 s for a vanished leader, and now waits 5 s.

**Tests.** `PartitionProgressTest`, `RelayedEventsTest`, and two cases of `KafkaFaultsTest` with two real brokers, which take 45 s each. Both gave a false violation without their fixes. The reviewing model's cases pass on real brokers.

**Cost.** A look at a replicated partition is three requests, and one for each broker that follows. After a leader's crash, alerts are 35 s late for five and a half minutes, which gives up their promised promptness for that long. A partition with too few replicas promises nothing, even if its
producers do not ask for all. Without `DescribeConfigs`, that goes for any partition with a replica out of sync. An added partition that is written to at once is a short gap.

**What no broker shows.** A producer that is cut off or down, or a follower that answers the command but not its leader, broke the default `--max-delay` of 1 s.
[W17](W17-idle-partition-promises.md) took that default away. The delay is now the operator's statement, and includes retries and replication.

**Markers that passed for compacted records.** A compacted topic with transactions got a gap after each stop of over 2 s, since a consumer sees the same hole for both.
The batches as the broker stores them do differ: a marker is a control batch, an aborted record is still there, and compaction leaves a batch with fewer records than offsets, or no batch.
`OffsetAudit` fetches those for the holes of a backlog, and that alone decides. The guesses from the topic's settings and from its producers are deleted, so this also finds compaction that was turned off again ([L21](L21-kafka-records-skipped.md)).

It errs only towards a gap: a record that goes between the consumer's fetch and the audit's counts as missed. A backlog with holes is fetched twice, though not unpacked twice.
It uses classes beneath Kafka's public client, so a new version of that may not compile. `KafkaFaultsTest.aTransactionsMarkerInACompactedTopicIsNoGap` was expected to fail, and
`aRecordThatWasCompactedAwayIsAGapWhateverTheSettingsSayNow` has a real broker's cleaner.

A takeover that reads IDs again asks the same question, and no longer goes by the settings either.

Three ways within the public client were weighed before:

| Way | Why not |
|---|---|
| Search by timestamp, which should find a marker too | It misses one that is no later than some record before it, and a single miss in a backlog is the same gap |
| Fetch one batch at each hole | A batch that compaction has emptied also gives no records, so a lost record could pass for a marker |
| Trust `min.compaction.lag.ms` | It is 0 by default, and goes by the timestamps of the very records that are missing |
