# N5151: a Kafka record that repeated one from before the window counted twice

State: fixed

**Found by** a model that read the manual's limits, where it stood as something that the cluster cannot know.

**How it showed.** A connector that goes back further than `--id-window` pushes each ID out before its repeat comes, so the whole replay counted again, as far as it was not late.
A command that took over after compaction did the same, and so did `check --debezium` after 400,000 changes.

**Cause.** `Repeats` answered "new" for every ID that it lacked.

**Fix.** It keeps the latest time of any record that it has forgotten. `PartitionIds` cuts an unknown record that is no later down to its type and time, of which the cluster makes a gap.
A successor gets that time from a note on the group's offset. `check` keeps 63 bits of every change. [The design](../repeats.md) has the options.

**Test.** `PartitionIdsTest` and `ChangeExportTest`. With a real broker and a window of 20, 200 records were written twice, and the command was killed halfway through the repeats. That gave 200 false violations on 18d8358e and none after the fix, and the planted one both times.

**Cost.** A new record that is older than a forgotten one is a gap: the backlog of a producer that was down while others filled the window, or the rest of a batch with one time that is longer than the window.
Records with no time of their own are all gaps while the window spans less than `--max-delay`. The log says to raise it. `check --debezium` takes up to 22 bytes more for each change.

**A takeover with no note.** The rest of a long replay counted twice if a command took over in its middle, and the group's offsets were gone. The successor took the oldest record of the window for the latest before it.
Any later original was written after that record's time, so it now asks Kafka for the offset of that time, and reads from there to the window. In healthy traffic that is a second or two of records.
To count as having forgotten everything until now would have made gaps of the backlog at each first start, which has no note either. `PartitionIdsTest.itAlsoReadsWhatWasWrittenSinceThenInCaseThatIsAReplay` failed before.

Records with no time are [N6051](N6051-untimed-replay-counts-twice.md).

**Other partitions.** `--id-column` looks only within a partition, and Kafka may put the repeat of a record with no key in another. Such a record is now a gap for its type, as are Debezium's changes and truncations.
A producer that chooses its partitions looks the same, so its operator states that with `--assume same-partition`. `PartitionTest` has the case.
One table for all of a command's partitions was rejected. Several commands may share a topic, and after a crash an ID recalled from a dropped repeat would also drop its original, which had not been accepted yet.
