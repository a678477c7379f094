# W7: what a gap held back stopped intake, or was forgotten after a day

State: fixed

**Found by** a model that reviewed [H2](H2-full-of-doubt.md), and one that moved a real cluster's time on by 25 hours.

**How it showed.** One source of `ship` was silent, so each order's timeout was a suspect, and its violation was held back. Three nodes of 512 MB refused all events after 758,000 orders.
And if the source was retired and its gap dismissed 25 hours later, the true violations were never reported.

**Cause.** They were in a hash table that could not go to disk. The day was there only to bound that table.

**Fix.** They wait compressed in the engine's pages, which go to disk, and they never expire. A replaced text at first waited for them only until they were older than the verdict log's retention ([N825](N825-replaced-text-drops-held-back.md)).
[Held-back violations](../held-back.md) has the design and the figures. Cases and marks go to disk too: [N413](N413-out-of-memory-after-a-dismissal.md).

**Tests.** `DoubtOnDiskTest`, `FullOfDoubtTest.theClusterGoesOnChecking`, `GapScenariosTest.aViolationWaitsForADismissalHoweverLongAgoItsGapEnded`, `PileTest`, and `StoredDoubtTest` for the last release's snapshot.

**Cost.** About 80 bytes each on disk and in every checkpoint, until the gap is dismissed. A dismissal may so report a violation whose suspect has left the log.

**Left.** The end of a gap read what it held back in one turn, until [N1361](N1361-doubt-takes-no-turns.md).
