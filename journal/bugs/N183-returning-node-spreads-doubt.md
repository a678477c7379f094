# N183: a node that returns soon after `vouch --restored` turns later violations into suspects

State: open

**Found by** a model that tried to break the [fix of N43](N43-restored-shard.md) on real processes. It comes from that fix, before which the shard never ran.

**How it showed.** Holds were posted after the vouch's gaps had ended, and then the missing node returned. 18 of 60 true violations were only suspects.

**Cause,** by reading. The returning copy loads its own checkpoint, and `Restores.allowFor` makes a gap from its cuts until now. `TwinDigests.lossNs` ranks by the latest start, so the twin that was exact takes that state.

**Test.** `RestoredNodeTest.theMissingNodesReturnPutsNoLaterStepInDoubt`, expected to fail. The same steps without the return pass, in `laterStepsAreConclusiveWhileTheMissingNodeStaysAway`.

**Left.** All of it: no fix was tried. Ending the copy's gap at the restore is not enough, as it may skip new entries at offsets that it had read. A copy with news of a restore should take the state of a running twin
that has allowed for it, and make its own gap only if there is none.
