# N8402: the simulator's operator gave a false time of death

State: fixed

**Found by** seed 14000925308, which broke `NO_SILENT_MISS`. The fault was the simulator's, and the product has not changed.

**How it showed.** A source lost events with its host at 27.5 s, and its `died` gap ended at 22.9 s.

**Cause.** The host had been suspended for 5.6 s, and an outage then kept it from learning the time. The simulated operator read the time of death from that source's own clock, and so said that it was dead by 21.9 s.
The cluster took that word, as it must: a source that died at 21.9 s would have left the same log. A real operator has the time from outside the dead host.

**Fix.** The operator counts back from the cluster's time to the true moment of death. The oracle is unchanged.
A first fix added all of the host's suspensions to its reading. A second reader saw that this could be needlessly late, and so test less.

**Test.** That seed failed before.
