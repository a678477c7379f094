# N1470: a shutdown hook on a virtual thread caused a false violation

State: fixed. It was in no release.

**Found by** a model that had not written the code, on three node processes with no fault. An application emitted a `hold`, exited, and emitted its `capture` 350 ms later, from a hook on a virtual thread. The rule allowed 700 ms.

| Emitter | Such exits | False violations | Inconclusive verdicts, in all 23 exits of the run |
|---|---|---|---|
| [Without the JDK's lock](../last-hook.md) | 8 | 2 | 14 |
| 69d76e8d, with it | 8 | 0 | 0 |

**Cause.** Java lists no virtual threads, so the source closed if the JVM started that hook after the emitter's own. The hook's `emit` was then stopped for a second, for a halt that did not come, and its event was late.
It was never silent: each late event was reported as a gap.

A first trial, with the capture after 1.2 s, passed 12 exits of 12. By then the second is over, and a new source is quick enough.

| Option | Result |
|---|---|
| Tell users to avoid such hooks | A program that worked with the last release gets false alerts |
| Shorten the second | The source is still closed, so any pause of a node makes the event late |
| Add a thousand empty hooks, and use the last | Wrong once in a thousand exits |
| Find virtual threads in a thread dump | It needs `jdk.management` and a file, twice for each exit |
| Hold the lock again | Exact. Chosen: a right answer goes before a tidy means |

Only the last was built.

**Test.** `ProcessTest.theSourceStaysOpenForHooksOnVirtualThreads` demands one source for the events of twelve such hooks. It replaces a test that allowed several. The JVM picks the hooks' order, so the old design would fail it only in some runs.
