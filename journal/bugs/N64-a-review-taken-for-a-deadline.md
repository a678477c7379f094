# N64: the fix of V25 lasted only a minute

State: fixed

**Found by** a model that tested that fix on real nodes.

**How it showed.** After a dropped `lock` with an error bound, an `open` 55 s later was a violation, and one 63 s later only a suspect.

**Cause.** A case is reviewed after a minute by the code that passes deadlines, and that was taken for a deadline which error bounds may have decided.

**Fix.** It counts only if some world's timer was due.

**Tests.** `GapsInRacesTest.andStillAfterItsCaseHasBeenReviewed`.
