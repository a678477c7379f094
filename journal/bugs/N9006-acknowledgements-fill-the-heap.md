# N9006: 24 acknowledgements of old violations ended a node

State: fixed

**Found by** a developer, which is a model, by running the script of [N7609](N7609-acknowledging-gets-404.md) again. All 24 connections were closed.
It passed when it reached only 6 million verdicts. With 12 million, and sent to each node in turn, the requests ended the node that had no copy of the verdict log: it had 1 GiB, and ran out of heap.

**Cause.** Each request searched the log in pages of 4 MiB, and nothing bounded how many did so at once.

**Fix.** `NewestFirst` reads and searches two pages at a time in a process, in turn. A search that runs out of time while it waits gets the 503 that it would have had.

**Test.** `VerdictFinderTest.manySearchesHoldFewPagesAtOnce`. The same requests now end no node, with 24 million verdicts.

**Cost.** Searches by ID use at most two cores of a node.
