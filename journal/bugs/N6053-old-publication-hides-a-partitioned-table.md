# N6053: with a publication from before, changes of a partitioned table are ignored

State: fixed

**Found by** a tester, which is a model, on real processes, from what [N5100](N5100-postgres-columns-and-partitions.md) had left. Its control, with no such publication, passed.

**How it showed.** The connector had the whole recipe, and routed partitions to their table's topic. A hold that was captured in time got a violation.

**Cause.** Debezium does not alter a publication that exists. The changes then name the partition, which no rule declares.

**Fix.** `kafka` exits with 2 at a change of Postgres whose table is not its topic's last part, unless `--event-column` says what its type is. For other databases, whose partitions have no names in the log, it does so if the table's name extends that part.
The first fix had that test for Postgres too, to spare those who route all tables to one topic. It missed a partition such as `p2027`.

**Test.** `PartitionTest.soDoesAChangeOfWhatMayBeAPartitionOfItsTopicsTable`.

**Cost.** Those who route several tables of Postgres to one topic must give `--event-column source.table`.

**What cannot be noticed.** Partitions that go to topics of their own leave their table's topic as a table with no changes would.
