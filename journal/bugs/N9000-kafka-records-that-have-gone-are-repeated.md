# N9000: a repeat counted twice if Kafka had dropped its original while the command was down

State: fixed

**Found by** a tester, which is a model, with a real broker: five false violations of five, by compaction and by retention.

**How it showed.** An outbox wrote five charges, which counted. While the command restarted it wrote them again, and Kafka dropped the originals.

**Cause.** A successor reads the window's IDs again. It saw a hole only before a record, and so not at the window's end. And it took what was missing to be no later than the next record, which may be the start of a replay.

**Fix.** The note on the group's offset now also has an offset, and the latest time of any record before it. That bounds whatever is missing there. What is missing after that offset is bounded by the present.
A record with an unknown ID that is no later is a gap. `RecalledHoles` also asks about the window's end.

The note leaves out records that were read ahead of the cluster, since a successor would doubt those. Holes on the two sides of its offset are asked about apart, or a transaction's last marker would pass for a loss in every compacted topic.

| Not used | Why |
|---|---|
| The present, for every hole | Each rebalance on a compacted topic would make a gap of its backlog |
| Kafka's timestamp of the next record | Kafka Streams and Flink give a replayed record its event's time |

**Test.** `PartitionIdsTest.soDoTheLastOnes` and the three after it. The tester's script failed before and passes now, in both forms.

**Cost.** After a takeover in a partition that has lost some of its window, a new record that is older than one that had counted is a gap.
Records with no times now need `--assume recent-repeats` also where all of a partition has expired, as they did where some had.
In another model's two runs with kills, pauses and added partitions, no repeat counted among about 4,300 records. With compaction, 35 of 61 planted failures had no verdict of their own, among 190 of gaps. They were not matched to those one by one.

**Left.** With no note, as at a first start or after 0.4.0, a hole that a record follows is still bounded by that record.
