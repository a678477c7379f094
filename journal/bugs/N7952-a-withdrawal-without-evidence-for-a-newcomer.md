# N7952: a violation is withdrawn for a newcomer's late event, and nothing in the run fits

State: fixed

**Found by** seed 15000000319 at commit c5d5c7337, one of 78 that struck their faults while shards were behind.

**How it shows.** The seed breaks `WITHDRAWALS_HAVE_EVIDENCE`. A new source was cut off for 1.3 s while shards were 7 s behind. A violation of a total was then withdrawn, for an event of that source "that was refused as late, or accepted when its time was partly judged". The simulator finds no event that fits the gap's time, types and keys.

**Cause.** The late event is real, has the violation's key and came 0.36 s before it, so the withdrawal is due. But the reason gave the stretch in which the event may lie among the *stamps* of others, which is widened by the worst bound in the shard.
So it told of 3 s where the cluster had learned of 1 s, and did not agree with `gaps list`. Seeds 14000925104 and 14000925303, which have no backlog, failed the same way at 6464c5bd.

**Fix.** The news keeps the event's own times too, and the reason gives those. Which violations are withdrawn does not change, and the oracle is as it was. Checkpoints hold those times from level 4.

**Test.** `LateEventsInRacesTest.aWithdrawalGivesTheLateEventsOwnTimes`.
