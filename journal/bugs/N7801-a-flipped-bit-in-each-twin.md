# N7801: one flipped bit in a tile of each twin lost the whole range

State: fixed

**Found by** a model that tested tiles on real nodes.

**How it showed.** One bit was flipped on each twin's disk, in different rows. Both dropped their states and asked each other for one without end, and no rule gave an alert.

**Cause.** Any damage in a tile made the copy's state and its checkpoint useless. The scrub reads one tile in 10 s, so damage can lie for hours, and the twin met its own when it was asked for its state.

**Fix.** Each tile ends with the xor of its stripes of 64 KiB, and a checksum for each KiB (`TileParity`). A read that meets a bad block rebuilds the damaged sectors, writes them back and goes on. The node logs it.
That needs no twin and no reload. A tile that is damaged as it is first written is still thrown away.

| Not used | Why |
|---|---|
| Asking the twin for the block, as the tester proposed | Twins put their rows in different tiles and have different cuts, so the twin cannot say what a row was at this copy's cut |
| A gap for the block's rows | Their keys are in the block. The gap would cover the whole range, and the digests' sums would be wrong for good |
| The second copy of a row, by due time | Only rows with deadlines have one |

**Tests.** `TilesTest.aFlippedBitInEveryTileOfEveryCopyLosesNothing`, and three cases of `TileSetTest`. `aCopyWithDamagedTilesTakesItsTwinsState` now flips 200 bits in each tile, since one no longer needs the twin.

**Cost.** 64 KiB and 0.4% more for each tile: 1 to 1.3% of a full one. No release has written tiles, so the format's version stays.

**Left.** Two damaged sectors of one tile have the same place in their stripes one time in 64, and then the twin is needed, as for a file that is lost. If both twins have such damage at once, the range waits for `vouch --restored`.
Damage in the parity itself is not mended until the tile is folded.
