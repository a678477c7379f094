# N8251: after a restore, one damaged head gave up a whole lane

State: fixed

**Found by** `OverloadTest`, with seed 15000000005 in CI, and traced by a model. The code is older than the work on catching up. A backlog only made the loss large.

**How it showed.** Every disk was put back from a copy while shards were 17 s behind, and a bit flipped in one copy's head of a lane. The lane gave up all its entries, though the other copy was whole.
That was reported as a `vanished` gap, and a step that had been a violation was published as a suspect too.

**Cause.** Of two restored copies, either seals the segment if the other is no longer. One without a head keeps none of a lane's entries, and it was the quicker.

**Fix.** A restored copy without a head leaves the seal to one that has a head and is as long. If it is the longer, it asks the other for its head, and replays from there.
Copies that were made minutes apart may leave a stretch that neither has. The lane then ends in front of that stretch, after 10 s without an answer that has it. Before, a restored lane that could not read an entry waited for ever.

The head is the state after committed entries, so it is the same on both disks. What is given up is a `vanished` gap, as before.

**Tests.** That seed, and three cases of `RestoredFoldersTest`: `aLaneKeepsItsEntriesThoughOneCopysHeadIsDamaged`, `soItDoesIfThatCopyIsTheLonger` and `aLaneGoesOnThoughNeitherCopyHasWhatLiesBetweenThem`. Each failed without its fix.

**Left.** Entries after such a stretch are given up, since no head is left that they follow from.
