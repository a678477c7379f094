# N1500: the demo ended with an error message

State: fixed

**Found by** a model that followed the guides against the release archive.

**How it showed.** The last line of a good run of `demo` was `slicewatch: still trying, but the call was interrupted`. Its status was 0.

**Cause.** The demo stops its reader of alerts by interrupting it, and `VerdictFeed.follow` reported that as an outage.

**Fix.** An interrupted reader says nothing.

**Test.** `BenchTest.demoUsesItsOwnClusterAndEndsWithoutAnError`.
