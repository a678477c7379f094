# N6101: a true failure has only a suspect with another message

State: open

**Found by** CI, with seed 51005717 `--crowded`, on the work that is now [a patch](N6101-later-work.patch). The seed passes without the patch, which gives it another history.

**How it showed.** `NO_SILENT_MISS`. Under a `clock` gap and a drop, the true failure was `f0`. The only verdict at that step was a suspect with `f3`.

**Cause.** Not traced. It is not the patch's change to `Judge` and `Losses`, since the seed fails without that too. It may be the patch's scout, or an older fault that the new history shows.

**The patch** is kept out until this is fixed. It also has the fixes of N6056, N6057, N6058 and the rest of N5901, a scout that leads, and a twin that takes its leader's state. All other tests passed with it.

**Test.** The seed, with the patch applied.
