# N7403: a relayed loss makes a `clock` gap in 1970, or at the last reboot

State: fixed

**Found by** three testers, which are models, on real processes of a32f0e7a. It is very likely the gap "from 1970 to 1970" of [N3690](N3690-unconfirmed-sightings.md).

**How it showed.** One `copytruncate` or one broken line. If all the cluster's machines had once restarted, 20 of 20 true violations since then were withdrawn.

**Cause.** A loss that starts at 0 meant "since the last promise". The lane took that 0 for the batch's earliest time, and so for an event that was dated by counting back across a guess of the time.
With no guess, 0 was still no later than 0. And a log agent's lines, which have their own dates, were taken to count back.

**Fix.** The lane switches on `Post.Loss.Start`, and a loss since the promise names no time. If its log has made no promise, it starts after what has been judged. Only an emitter's log counts back,
and only if there has been a guess. Relays say `sinceThePromise`, `since` or `sinceAnyTime`. The numbers on the wire stay, since 0.4.0 reads them.

**A wrong step.** The first version took every 0 for the promise. But an emitter's log that is found after a reboot, with no mark of its start, had sent 0 for "any time". Its gap would
have been too short. The test of that case accepted 0, and now does not.

**Test.** `GapEdgesTest#aLossSinceThePromiseIsOneGapThatStartsThere` and `#thatOfALogWithNoPromiseReachesNothingThatWasJudged`.

**Left.** `sinceAnyTime` can still withdraw any violation of its log's types. It is sent for that emitter, and for the records that Kafka's bridge skips at its first start when it follows producers.
In both, events are known to be lost and nothing bounds their age.
