# N6053: with a publication from before, changes of a partitioned table are ignored

State: fixed

**Found by** a tester, which is a model, on real processes, from what [N5100](N5100-postgres-columns-and-partitions.md) had left. Its control, with no such publication, passed.

**How it showed.** The connector had the whole recipe, and routed partitions to their table's topic. A hold that was captured in time got a violation.

**Cause.** Debezium does not alter a publication that exists. The changes then name the partition, which no rule declares.

**Fix.** `kafka` exits with 2 at a change whose table's name is its topic's last part, an underscore and more, unless `--event-column` says what its type is. Refusing every table that differs from its topic would have stopped those who route all tables to one.

**Test.** `PartitionTest.soDoesAChangeOfWhatMayBeAPartitionOfItsTopicsTable`.

**Left.** A partition that is not named after its table, and is routed to its topic, is still taken for an undeclared table. The command's log names it once.
