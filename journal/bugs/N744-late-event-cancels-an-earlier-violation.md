# N744: a late event cancels a held-back violation that was a second before it

State: open

**Found by** the simulator, in seed 96001353.

**How it showed.** `HELD_BACK_IS_RELEASED`: a certain failure at 7.707 s, under a silent source's gap, stayed a suspect when the source returned.

**Cause.** `HeldBack` cancels a violation for any late event up to the end of its cause. That cause had been widened to 8.781 s, probably because a tag had lifted the slice's previous event by 0.55 s.
The first late event counted from 8.699 s. The failure itself could not have been after 7.708 s.

**Left.** The needless suspect. Storing the failure's own latest time beside the cause should end it, but changes the snapshot's format, and was not tried. The seed is in `seeds.csv`.
