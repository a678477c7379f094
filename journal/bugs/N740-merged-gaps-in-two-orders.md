# N740: two copies listed a suspect's gaps in different orders

State: fixed

**Found by** the simulator, in seed 122000568.

**How it showed.** `SAME_VERDICT_EVERYWHERE`: one suspect had two texts, which named different gaps first. All four of its gaps had the same end.

**Cause.** A rule's closed gaps are sorted by end, then ID. Beyond 32, the oldest two are merged under a new ID, and that gap kept the old place. A copy that had read a snapshot had sorted it.

**Fix.** `Timeline` sorts again after a merge.

**Test.** `TimelineTest`, which failed without the fix, and the seed.
