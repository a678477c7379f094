# N3401: a race's suspect named a gap that made no difference

State: fixed

**Found by** `LocalFaultsTest`, once in 50,599 verdicts. 0.2.0 has it too.

**How it showed.** A hold raced with its account's close, 2.9 s after a short overflow of captures. The suspect named that gap and advised dismissing it, which would have changed nothing.

**Cause.** An instance that only another order has is taken to be as old as the rule allows, so `Edges.sparing` found that the gap may have touched it. A gap's suspect takes the place of a race's.

**Fix.** That is not asked if some order avoids the failure anyway. It waits for [level 2](../doubt-and-levels.md).

**Test.** `GapsInRacesTest.aFailureThatARaceAloneLeavesOpenIsNotBlamedOnAGap`. **Cost.** None.
