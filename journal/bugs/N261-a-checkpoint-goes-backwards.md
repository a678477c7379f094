# N261: a copy replaced its checkpoint with an older state, and the lanes were trimmed past both twins'

State: fixed

**Found by** the simulator, in seed 94003118. It has not been tried on real processes.

**How it showed.** One twin was paused and later killed, and the other lost power. Each then fetched its state from the other for ever. Only `vouch --restored` would have ended that, with the shard's instances lost.

**Cause.** A copy that loads its checkpoint takes its twin's state if that looks cheaper. This twin had just woken, and still took itself to be caught up. Its state was older than the copy's own checkpoint, which the next one replaced.
The controller trims the lanes to the offsets that copies have reported, on the assumption that those never go back. It trimmed to the older report.

**Fix.** A copy refuses a twin's state that is behind the checkpoint which it has put aside, and loads that. So does one that takes it because their digests differ after an upgrade, which no test shows.

**Test.** That seed, which failed before. It has no scripted test, so another change may hide the bug.
