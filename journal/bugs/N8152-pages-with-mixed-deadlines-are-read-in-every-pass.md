# N8152: pages with rows of many ages are read whole in every pass

State: partly fixed

**Found by** a model, in [`many-old` on two nodes of one core](../a-tenth.md#rules-that-keep-instances-for-long) with no page cache.

**How it showed.** From 185 s, when the first deadlines of three minutes came, the shards' threads went from 0.45 of a core to 0.7. Alerts were 2 to 3.5 s late, and twins fell behind. Every verdict was right.

**Cause.** A row that takes a step and keeps an old deadline is appended among rows of any age, and so is one that comes back from a tile. Each such page then has a deadline in every pass. Counts, digests, the search for due rows and that for their errors all read it whole: 27% of a node.

**Fix.** A ring's total is counted once for each cut, where each report asked several times. Reports fell from 16% of a node to 10%, in one run each. Their counts by age still read the pages.

**Left.** The other three took 21% in the next run, which was as late. Such rows need rings by their deadlines' age. The evictor could also compare digests of only the pages that leave.

**Test.** `RingStoreTest.aCountFollowsARowThatReplacesAnExpiredOneAtTheSameCut` checks that a kept count is right. The cost has no test.
