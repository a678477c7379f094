# N302: bindings that races left in doubt exhausted the heap on their way to disk

State: fixed

**Found by** a model that tried to break the fix of [H3](H3-hand-offs-fill-the-memory.md), which caused it. No release has it.

**How it showed.** With no fault, 51,000 untagged hand-offs killed nodes of 512m with `OutOfMemoryError`. The rule had eight sets of partial keys, and one key had 400 bytes.

**Cause.** A batch for the archive was bounded by its number of entries. All of it was on the heap at once, with a boxed list for each of its hashes.

**Fix.** It passes through the heap 2 MiB at a time.

**Test.** `SpillingMapTest.entriesLeaveForDiskThoughTheyAreLargerThanTheHeap`, which failed before.

**Cost.** Entries are sorted by when they are due within each part only, so more pages may come back early. That was not measured.
