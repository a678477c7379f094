# N260: on a busy cluster, a rule's very first post was called late

State: fixed

**Found by** `LocalFaultsTest`, once, on a machine with a load of 75 on 32 cores. A model had seen the same once in a check of promises.

**How it showed.** Before any fault, the first `quote` was accepted and was also a `late` gap, though its rule had had no event.

**Cause,** from the history and from reading. Such a post waits for the other lanes to say that they have had no event of its rules, as [N4](N4-bound-reaches-judged-time.md) describes. After 250 ms it took their silence for a yes. Posts on that cold cluster took a second.

**Fix.** It waits 1 s. An answer that takes longer is trouble anyway, after which posts are a `delayed` gap.

**Test.** `UnawaitedPostsTest.evenIfABusyLaneTakesNearlyASecondToSaySo`. `orIfALaneDoesNotSay` now waits as much longer, and demands the same.

**Cost.** While another lane is down, such a post is answered up to 1 s later.
