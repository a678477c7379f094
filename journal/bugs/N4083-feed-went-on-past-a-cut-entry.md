# N4083: below level 2, a feed with almost no memory skipped the rest of an entry

State: fixed. It was in no release, and needs less memory than a real node may have.

**Found by** the first simulated clusters that began at level 1. Of about 330 seeds, 15 lost accepted events, gave one ID two meanings or stood still, and all 15 passed with this fix. They were not traced one by one.

**Cause.** Below level 2, `Feed.route` cut an entry at a sixteenth of the node's memory, but left its loop only at half a piece, which is 1 MiB or more. With under 16 MiB of memory it went on to the next entry after the cut. A real node has at least 256 MiB, so only those two constants kept events from being lost.

**Wrong guess.** Twins that differed just after a finalize looked like [N3963](N3963-twins-differ-after-finalize.md). That was seen on real nodes, so this is not its cause.

**Fix.** The loop ends at any cut, and an entry that fits a piece always goes whole.

**Test.** Seeds 8000000185, 8000000192, 8000000210 and 8000000266 in `seeds.csv` failed without it. **Cost.** None.
