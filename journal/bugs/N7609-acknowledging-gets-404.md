# N7609: acknowledging a stored violation got a 404

State: fixed

**Found by** a tester, which is a model. With 18 million verdicts since the violations, 24 requests at once all got it.

**Cause.** The search from the log's end stopped after 15 s, and that was answered as if the ID were not stored.

**Fix.** It is a 503, and `VerdictFinder` keeps the search's place for the next request with those IDs. A 404 now means that the whole log was searched.

**Not used.** Letting the request give the violation's time. That is quicker, but `alerts ack` has only IDs.

**Test.** `VerdictFinderTest`.

**Left.** The search still takes as long in all, so `alerts ack` may have to be run again.
