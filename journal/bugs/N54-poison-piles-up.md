# N54: verdicts that a receiver always fails on held up those set aside with them

State: fixed

**Found by** a model that tested the fix of L9 on real processes.

**Cause.** One that gets a 403 or a 500 is no longer given up. Such verdicts stayed in one pile with the good ones, and each cost a turn and a growing pause.

**Fix.** A verdict that fails alone moves to a queue with a pause of its own. **Test.** `BacklogTest.verdictsThatFailForEverDoNotHoldUpThoseThatWereSetAsideWithThem`. **Cost.** None.
