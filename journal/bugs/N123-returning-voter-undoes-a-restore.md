# N123: a voter that returned after `vouch --restored` undid what the cluster had accepted since

State: fixed

**Found by** a model that tested backup and restore on real processes.

**How it showed.** Two of three nodes were restored from a cold backup and vouched for with `--restored`. The cluster accepted events. Then the third returned with its own disk, and the events and verdicts since the vouch were gone.

**Cause.** The controller took that word for a true vouch, and began the next generation after the backup's. The third node had seen later generations, so its map seemed the newer, and all took it.

**Fix.** If the controller goes on without a voter, and one that answers has such a word, it overrides the missing ones. So it asks every node for its newest map, and forks the map's [lineage](L2-parted-maps.md).
A node that returns follows if it knows no more. Otherwise it is kept out, and `status` says so.

**Tests.** `PartedHistoriesTest.aVoterThatReturnsDoesNotUndoWhatFollowedAVouchForRestoredDisks`, which failed without the fix, and `aVoterThatKnowsNoMoreFollowsSuchAVouch`. The first script passes.

**Cost.** Such a vouch takes 2 s longer. A returning node that knows more must be cleared by an operator, and what only it had is not merged.
