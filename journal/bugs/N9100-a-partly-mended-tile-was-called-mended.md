# N9100: a tile that was only partly mended was called mended

State: fixed

**Found by** a model that damaged files on real nodes. It was never released.

**How it showed.** The log said that 182 KiB of a tile "is now mended", and in the next line that the tile was damaged. The copy loaded its state again, which was right.

**Cause.** The tester had flipped one bit in each of 300,000 bytes in a row, and [parity](N7801-a-flipped-bit-in-each-twin.md) covers a stretch of 64 KiB. Equal flips cancel in pairs, so the sectors whose place in the stripes was hit five times could be rebuilt, and those hit four times could not.
The message counted only the first kind. No buffer kept old bytes, and no second thread had a part in it.

**Fix.** `TileParity.mend` counts both kinds: "damaged 65 KiB of the file …, of which only 63 KiB is now mended". It passes over a sector that another thread has mended meanwhile. It writes the same bytes as before, so no verdict can change.

**Tests.** `TileParityTest.aTileThatIsPartlyMendedIsNotCalledMended` fails without the fix. The tester's run on real nodes was not repeated.

**Left.** A sector whose checksum is damaged counts as not mended, though its own bytes are sound. As in N7801, damage in the parity stays until the tile is folded.

## The same tester's other lead is no bug

Twice, one flipped bit was not mended, and the copy loaded its state again. Both files had odd names, `74a6eafffa8b2185.tile` and `2903b23da2e38e6f.tile`, and every file that was mended had an even one.
An odd name marks a file of the engine's idle pages (`PageFiles`), which shares the tiles' folder, suffix and error message. It has no parity, and no checkpoint names it. So the copy loads its own checkpoint and replays its logs, with no need of its twin. That delays alerts and loses nothing.

| Test, which passes without the fix too | What it shows |
|---|---|
| `TileParityTest.aFlippedBitInAnyByteChangesNoRow` | A bit is flipped in each byte of a tile of 60 rows in turn, the parity too. Every row comes back by hash, parent, deadline and time, in a full scan, and after a fold, a restart and a move |
| `ColdRowsTest.damageInThePagesOfBothTwinsAtOnceLosesNothing` | With the pages of both twins damaged at once, every violation comes, and there is no gap. A trial print showed that all four copies met the damage and loaded their states again |
