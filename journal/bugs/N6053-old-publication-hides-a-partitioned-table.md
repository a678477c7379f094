# N6053: with a publication from before, changes of a partitioned table are ignored

State: open

**Found by** a tester, which is a model, on real processes, from what [N5100](N5100-postgres-columns-and-partitions.md) had left. Its control, with no such publication, passed.

**How it showed.** The connector had the whole recipe, and routed partitions to their table's topic. A hold that was captured in time got a violation.

**Cause.** Debezium does not alter a publication that exists. The changes then name the partition, which no rule declares.

**Test.** None in the suite.
