# N164: long source names exhausted the heap

State: fixed

**Found by** a model that tried to break the last [fix of L6](L6-keys-and-names-fill-lanes.md). baf7057 has it too.

**How it showed.** About 150,000 live instances, each with a source name of 506 bytes, ended a node of 1g with `OutOfMemoryError`.

**Cause.** The table's spare room was a number of sources, whatever their size.

**Fix.** It is in bytes, as is the limit for renewing the table.

**Test.** `SourceTablesTest.longNamesCountByTheirSize`. **Cost.** None.
