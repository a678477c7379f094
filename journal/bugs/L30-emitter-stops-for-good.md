# L30: a Java emitter stopped for good while `emit` said `BUFFERED`

State: fixed

**Found by** models testing the emitters, and the operator's runbooks, on real processes.

| It showed after | Cause | Fix | Test |
|---|---|---|---|
| A `StackOverflowError` inside `emit` | The writer had claimed its bytes, and the sender waited for them for ever | The writer leaves its arguments for the sender, which finishes the record. It makes no call to do so, since any could overflow again | `ProcessTest.aStackThatOverflowsInsideEmitHoldsUpNoLaterEvent` |
| A heap that was full for a second | The warning in the loop's `catch` allocated, and ended the thread. Any timer could be lost in the same way | After an `Error` the loop rests, and every sender and adopter makes its connections and timers anew from the spools. A task that lacked memory runs again | `ProcessTest.theSenderOutlivesAFullHeap` |
| The machines were replaced | The directory was asked only after a failure, when all known nodes were gone | A lane sends the directory on each connection when the nodes change, as a `Move` to itself. Released emitters already take that | `NewNodesTest` |
| A restore from a backup | A directory with a lower version was never believed | It is, once only such have come for 3 s | `DirectoryTest.aClusterThatWasRestoredToAnOlderMapIsFollowed` |

Turning a stale claim into a drop after some seconds was rejected: its writer may only be slow, and its length is not known. Polling for the
directory would cost a TLS handshake for each process every few seconds. `RingReader` could also be left with half a chain by a lack of memory, and now extends it at once.

The first test of the overflow ran the interpreter, and passed without the fix: there the deepest call comes before the claim. It now compiles all but the copying.

**Cost.** No format changes. One frame for each connection when a node joins or leaves.

**A leak was left.** A stack that overflowed just as a writer took a new chunk lost that chunk, and thousands of overflows turned events into drops.
The writer now leaves the chunk's number for the sender, again with no call. The error may have come after the tail moved there, so the sender frees it only if it is not in the chain and has not been freed since.
Probing the stack first would have been shorter, but proves nothing about compiled frames. The test is `OverflowTest.aStackThatOverflowsAsAChunkIsTakenLosesNoRoom`.
