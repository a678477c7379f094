# N422: a source in a crash loop held its rules for ever

State: fixed

**Found by** a model that tried to break the fix of [N340](N340-long-delay-is-called-silent.md) on real nodes. That fix caused it, and no release has it.

**How it showed.** A client replayed the same three posts every 3 s, and never got further. It was never called silent, so its rule gave no verdict and had no gap.

**Cause.** Each replay lowered the mark that a promise must better, so the same promises rose again and again.

**Fix.** The mark falls only once until the source has promised something new.

**Test.** `ReplayedPromisesTest`.

**Cost.** A source that falls back twice with no progress between, the second time by more than the source wait, is silent for a while.
