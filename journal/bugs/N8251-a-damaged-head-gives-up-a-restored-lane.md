# N8251: after a restore, one damaged head gave up a whole lane

State: partly fixed

**Found by** `OverloadTest`, with seed 15000000005 in CI, and traced by a model. The code is older than the work on catching up. A backlog only made the loss large.

**How it showed.** Every disk was put back from a copy while shards were 17 s behind, and a bit flipped in one copy's head of a lane. The lane gave up all its entries, though the other copy was whole.
That was reported as a `vanished` gap, and a step that had been a violation was published as a suspect too.

**Cause.** Of two restored copies, either seals the segment if the other is no longer. One without a head keeps none of a lane's entries, and it was the quicker.

**Fix.** A restored copy without a head leaves the seal to one that has a head and is as long.

**Tests.** That seed, and `RestoredFoldersTest.aLaneKeepsItsEntriesThoughOneCopysHeadIsDamaged`.

**Left,** by reading. If the copy with the damaged head is the longer, the lane still gives up all that it holds, as a gap. It should ask the other for its head.
