# N301: with a million kept races on disk, a shard threw and reloaded

State: fixed

**Found by** a model, testing the fix of [H3](H3-hand-offs-fill-the-memory.md) on real processes. It was never released.

**How it showed.** Both twins threw "a row is missing from its index" when a page came back. In a unit test a kept binding was also simply not found, which could have made a suspect a violation.

**Cause.** An index takes two hashes for one if their low 7 bits are 0 and 1. The archive had its own copy of that rule, with 8 bits. So it took two keys to be alone under their hashes, and removed the wrong entry.
The tests had too few keys for such a pair.

**Fix.** It asks the index how a hash is stored.

**Test.** `SpillingMapTest`, on the keys among three million whose hashes are equal or next to each other. **Cost.** None.
