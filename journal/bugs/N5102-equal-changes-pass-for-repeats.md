# N5102: A change that looked like another was dropped with no gap

State: fixed

**Found by** a tester, which is a model, with real MySQL 8.4. A row was frozen, thawed and frozen again in one transaction. With
`binlog_transaction_compression` the last change was dropped silently (3 of 3). With GTIDs and no compression it was a gap for all rules (2 of 2).

**Cause.** A change was known by its place, key and rows. The changes of a compressed transaction share a place, and so do all of a GTID's.
By reading, the same held for equal rows of one `COPY` into a table with no key, and for MongoDB's transactions. And a change with no key goes to
any partition, so its repeat counted twice if it went to another.

**Fix.** The recipe has the connector number each transaction's changes, and `ChangeIds` uses that. What cannot be told from a repeat is a gap,
and so is a change with no key in a topic of several partitions. See [the decision](../debezium.md#telling-a-change-from-a-repeat).

**Test.** `ChangeIdsTest`, and `PartitionTest.aChangeWithNoKeyIsAGapIfItsRepeatMayBeInAnotherPartition`.

**Cost.** The connector writes two more records for each transaction, to a topic that nothing reads. Each insert of Postgres and each change of MySQL keeps a second hash in the window.

**Left.** A file has no keys, so without numbers its equal rows of one `COPY` still count once, with a note. Doubting them would have made a gap of every repeated insert in such a file.
A truncation has no key either, so in a topic of several partitions it is a gap for its type. It was at first let through, since a rule that forbids truncation loses its violation, but a repeat then counted twice.
