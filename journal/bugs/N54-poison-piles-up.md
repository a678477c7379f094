# N54: a webhook that fails on some verdicts gets the others minutes late

State: partly fixed

**Found by** a model that tested the fix of L9 on real processes. baf7057 had it too, and worse. Nothing was seen to be lost.

**Cause.** Failing verdicts stayed in one pile with the good ones, and each cost a turn and a growing pause.

**Fix.** One that fails alone moves to a queue with a pause of its own. With a 403 for every sixth verdict, the longest delay fell from 59 s to 39 s (one run each).

**Test.** `BacklogTest.verdictsThatFailForEverDoNotHoldUpThoseThatWereSetAsideWithThem`. **Cost.** None.

**Left.** After a 500, `Courier.deliver` repeats a new notification in place and then rests for up to 15 s, which holds back what is new and gathers the next bad verdict. The fix does not help there: two minutes after the load, 99 of 150 good verdicts still waited (78 before it, 140 on baf7057; one run each). After a 400 each bad verdict costs seven turns, which gave delays of 143 s; that was not measured again. Known bug: `CourierTest.aVerdictThatGetsA500HoldsUpNoLaterOne`.
