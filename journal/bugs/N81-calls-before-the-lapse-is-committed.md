# N81: a leader that was still listening made the overriding side stand down

State: fixed

**Found by** a model that tried to break the fix of [N42](N42-suspended-voters.md) on real processes. No release has it.

**How it showed.** Two of four nodes died, 6 s apart. The other two committed one more map, were suspended, and were overridden. When they woke, a node of the side with the newly accepted posts stood down,
and no more posts were accepted. No loss was seen.

**Cause.** The two halves of N42's fix worked against each other. A leader told of its lapse only in a committed map, and committed nothing for up to 10 s. Meanwhile it called the missing nodes with the
old map's `resumedNs`, which claimed that it had run all along. They believe that after 2 s.

**Fix.** Every push and call carries the leader's latest lapse, committed or not (`MapFeed.ancestry`). Holding back the calls would not have been enough: a new leader's first push and its answers to parted heartbeats
made the same claim.

**Test.** `PartedHistoriesTest.votersThatStillListen…`.

**Cost.** None. No format changed.

**Left.** The two sides have parted, since each has a map that the other lacks. Both go on, `status` names the second controller, and an operator must choose one.

No design can avoid that. The override could not know of a map that only the suspended voters had, and they could not know of the override: see [N42](N42-suspended-voters.md#why-no-design-can-know).
It follows only from overriding voters that run again with their old folders. Nothing is deleted, but what the side that is given up accepted is not merged.
