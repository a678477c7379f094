# N702: an exact event's verdict depended on where a stretch ended

State: fixed

**Found by** a model that reviewed the fix of [N701](N701-every-stored-time-was-noted.md). No release had it.

**How it showed.** One step was a violation with 2 or 3 events in each entry of the log, and a suspect with 1 or 5.

**Cause.** An exact event took a stored time's error from the row at the start of its stretch, and from the stretch's earlier events. Neither ended with the instance. I knew that, and had let it pass since no verdict was false.

**Fix.** The replay's instances carry the same fact as rows do, as one more byte after their variables. It is set, copied and ended with them, in every order.

**Test.** `StoredTimesTest.butNotThatOfAnInstanceThatHasEnded`. **Cost.** None for rules that store no time.
