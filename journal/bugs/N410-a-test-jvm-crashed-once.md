# N410: the JVM that ran the simulator's seeds once crashed

State: open

**Found by** CI, once, on a machine whose cores were all overbooked. No node has been seen to do it.

**How it showed.** `SeedsTest` ended with status 134, as after a fault in native code. The report was deleted with the clone.

**Cause.** Unknown. The engine reads and writes raw addresses, and [N170](N170-short-keys-corrupt-memory.md) was such a crash. A fault of the JVM is possible too.

**What was tried.**

| Trial | Outcome |
|---|---|
| The same seeds twice more, with `MALLOC_PERTURB_` set | Passed |
| A patched build that checked every access of `Memory` against the ranges that were allocated and not yet freed, over those seeds and the engine's 7,130 tests | No access was outside them |

**Done.** Tests' JVMs now write such a report to the temporary folder, where it outlives a clone.

**Test.** None shows it.
