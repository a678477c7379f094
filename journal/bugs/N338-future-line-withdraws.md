# N338: a line from the future withdrew true violations from before its source's promise

State: fixed

**Found by** a model's random check on real nodes, which it then shrank.

**How it showed.** A source posted a true violation and promised past it. Its next line was dated an hour ahead, and the violation was withdrawn.

**Cause.** Such a line happened between the promise and its arrival. It was logged at the promise, with that stretch for an error that counted both ways. So it reached into judged time, and was late news.

**Fix.** A refused event has an early and a late bound. Refused posts and an emitter's own drops use them too.

**Test.** `PostedTimesTest.aLaterRefusalOfTheSameSourceWithdrawsNothing`. **Cost.** A field in version 4 of a lane's entry.
