# L21: Kafka records were skipped with no gap

State: fixed

**Found by** a model, in a review of the feeds that it then reproduced on real brokers. A tester of real processes found the last row.

| Records were skipped, and gave false violations, when | Cause | Fix |
|---|---|---|
| A topic was deleted and made again | Its ID was checked only when an offset was out of range | Every look at the end also describes the topic, and a record is sent only after a look that began once it was fetched. The old topic's sources close with a gap |
| Kafka lost the end of a log, and used the offsets again | A position was a bare offset | The cluster keeps the leader's epoch with it, and Kafka's client checks the two. The command exits with 2, as documented |
| Compaction removed them unread | Holes in the offsets were ignored | On a compacted topic, holes in a backlog are a gap |
| `--fresh` met an added partition, or two commands started together | Each process chose its own time to start at | The first command stores that time in the cluster, as the position of a log with the topic's name, and registers every partition |

Checking the ID after sending would have counted the new topic's records twice.

**Tests.** `KafkaFaultsTest`, `PartitionTest`, `OwnTimesTest`. All 16 of the reviewing model's cases were run on real brokers, and pass.

**Cost.** Records wait up to 100 ms longer, and a partition moves at most about 20 MB/s. Each look asks the brokers for the topic too. A compacted topic with transactions gets a gap after each stop of over 2 s, because markers leave the
same holes. A batch and its receipt have a new optional member. A tester saw an earlier release's command fail on it, after a new one had read its partition. It is now sent only to new ones, which no test checks.

**Compaction that was not seen** (part of W8). Three ways remained in which records could be compacted away with no gap. All came from reading the code.

| When | Cause | Fix |
|---|---|---|
| The command lacked `DescribeConfigs` | It warned, and took the topic not to be compacted | A topic counts as compacted unless its settings say that it is not |
| Compaction was turned on while a command was paused or behind | Settings were read when the partition was opened | The look that follows holes in a backlog reads them again, and the records wait for that look. The old or the new settings make the gap |
| A backlog of up to 37 s just after a leader was lost | "Behind" was told from the promise less the 35 s that promises then lag, though the promise had not yet fallen back | It is told from when the last look that has been reached was taken |

Reading the settings every few seconds was the first idea, and would not do: a command that wakes from a pause fetches before it reads them. The look now also does the rereading for `min.insync.replicas`, which had a mechanism of its own.
`PartitionTest` has the first two rows, and `PartitionProgressTest` the third. Without `DescribeConfigs`, any topic with transactions now gets a gap after a stop of over 2 s.

**Two more ways** were once limits, and are now gaps (`PartitionTest` has the first).

- Compaction that was turned off again while no command ran. Holes in a backlog are a gap unless a producer that the partition remembers has used transactions.
- A position with no epoch, which baf7057 stored. It is a gap if its topic is replicated and has ever changed its leader. New positions get an epoch at once.

**Since then** the stored batches decide what a hole was, and no setting does: see [V9](V9-kafka-promises-too-much.md).

**Limits.** On a busy topic, records from the moment of the first start may be late in their lanes, so that `--fresh` still leaves some gaps.
