# N2315: on a tight volume, `awaitRoom` never waits

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/emitters/await_room_does_not_wait_on_a_tight_volume.py`. This is its account. No fix has been merged.

`await_room_does_not_wait_on_a_tight_volume.py`. **Loss, as a gap. One ordinary fault** (under 4 MiB free on the spool's volume). Runs: 3 of 3.

A bridge that calls `awaitRoom` before each event drops 96% of a burst. With 8 MiB free it drops none.

**Cause, read.** `Ring.limitToSpareMemory` makes `eventChunks` equal to the pool's limit when that is 2 or 3, and `hasRoom` allows for one chunk more.
**Fix.** Have `hasRoom` be false while the ring is blind or the pool has no chunk left.
