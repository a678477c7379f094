# N183: a node that returned soon after `vouch --restored` turned later violations into suspects

State: fixed

**Found by** a model that tried to break the first [fix of N43](N43-restored-shard.md) on real processes. It came from that fix, before which the shard never ran.

**How it showed.** Holds were posted after the vouch's gaps had ended, and then the missing node returned. 18 of 60 true violations were only suspects.

**Cause.** The returning copy loaded its own checkpoint, and made a gap from its cuts until now, since it might skip new entries at offsets that it had read. Twins were ranked by the latest start of such a gap, so the exact one took that state.

**Fix.** Offsets are no longer used twice, so nothing is skipped, and the gap ends at the time that the map records for the loss. A copy whose checkpoint is from before a loss first asks a running twin for its state. Twins are ranked by the sum of their gaps' ages.

**Test.** `RestoredNodeTest.theMissingNodesReturnPutsNoLaterStepInDoubt`, which failed before. The first script passes.

**Cost.** One transfer of state for each returning copy.
