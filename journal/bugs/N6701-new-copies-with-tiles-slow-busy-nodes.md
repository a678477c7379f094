# N6701: with large tiles, alerts are late on nodes that have nothing to spare

State: open

**Found by** a model, in [runs of `long-lived` and `pile-up-tenth`](../tiles-measured.md#large-states-that-stay-prompt).

**How it showed.** At full size, with no page cache and a disk that two other clusters used, `long-lived` fell behind from 145 s and was stopped 50 s behind. Its nodes used 3 cores of 8. `pile-up-tenth` was checked at about half of its load, and was stopped 180 s behind.

On two crowded nodes of one core, a forced cut made alerts 15 s late, and the pieces had not loaded after 70 s. Restarts made them 18 and 33 s late. When trailing copies fetched their twins' state, alerts went from 2 s to 50 s. Only that last run was judged, and no verdict was wrong.

**Causes.** They are read from the figures and the code, and none is proved by a fix.
- A shard's thread waits for each pass's reads. That it waited for the disk at full size is inferred from the idle cores.
- With a tenth, the tiles' indexes and the rows in use do not both fit, so rows in use go to tiles and back.
- A copy that loads keeps its rows until memory is tight, so the live copies send theirs to tiles.
- The threads that write tiles do not give way to live checking.
- Each piece of a cut gets every tile, and reads all its rows on a shard's thread.

**Fix.** None. First run `long-lived` on a disk of its own, and time the reads.

**Test.** None, since simulated turns take no time.
