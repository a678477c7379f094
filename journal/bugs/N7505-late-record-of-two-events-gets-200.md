# N7505: a post whose every event was late got 200

State: fixed

**Found by** a tester, which is a model, on real nodes of 0.4.0.

**How it showed.** One record was two events, by two declarations of its spelling. Both were late. The answer's body and the gap were right, but its status was 200 and not 422.

**Cause.** The route compared refused records with wanted events.

**Fix.** It counts records on both sides.

**Test.** `PostedEventsTest.aRecordThatIsTwoEventsCountsOnce`.
