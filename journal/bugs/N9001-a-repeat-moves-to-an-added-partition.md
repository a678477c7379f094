# N9001: a repeat counted twice after its topic had gained a partition

State: partly fixed

**Found by** a tester, which is a model, with a real broker: six false violations among ten keys.

**Cause.** IDs are kept for each partition, and Kafka's partitioner moves keys when the count changes.

**Fix.** When a look finds more partitions, each is opened again at the cluster's position. No record is sent before a look has followed its fetch, so none that was judged by the old count is sent.
A record with an unknown ID, from before that moment, is then a gap. The note has the count and the moment, for a successor and for growth while no command runs. A new partition takes the first one's note.

**Test.** `PartitionIdsTest.aTopicThatHasGrownMayRepeatAnotherPartitionsRecords`. The tester's script failed before and passes now.

**Cost.** With `--id-column` or Debezium, what is unread when a topic grows is a gap. Records with no times then need `--assume recent-repeats`, as they do once the window is full.

**Left.** A producer keeps the old count until it refreshes its metadata, for up to five minutes by default. What it writes meanwhile and repeats afterwards still counts twice.
Nothing in a record shows which count placed it, and doubting five minutes of every growth would cost more true alerts. The manual says to stop producers meanwhile. `PartitionIdsTest.alsoThoseOfAProducerThatHadNotNoticed` is expected to fail.
