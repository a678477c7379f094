# W14: a retry without a key, after a 503, broke `at most once`

State: fixed

**Found by** a model that read the code. The simulator reproduced it.

**How it showed.** A lane took a charge, its answer was lost, and the client got a 503 and sent the charge again. That was a violation.

**Cause.** A `delayed` gap was taken only to move events. So a post failed for certain if its instance had stood still since before the gap, though its own first try had put it there. And a retry that came before the lane had heard of the 503 was in no gap.

**Fix.** A 503 is a [gap](../post-leases.md) from the first try's arrival. In it, a posted event's failure is a suspect unless all the gap's types only read (`OrderFreeFailures`). The scout leaves such failures to the engine.

| Weighed | Why not |
|---|---|
| Start the gap before every first try | A node that loses power just after a commit has already reported that post done |
| Spare only events that change an instance | A post of `use` and then `close` that is repeated fails at the `use` |
| Demand a key | It would break every plain `curl` |

**Test.** `PostLeasesTest.aRetryWithoutAKeyAfterA503IsNoViolation` and `norIsOneWhoseAnswerWasLostWithItsNode`, which failed before, and `DelayedGapsTest`.

**Cost.** A hold in such a gap, on an account that was closed long before, is a suspect and no longer a violation.

**Limit.** A repeat without a key still counts twice where there is no gap: after the time for retries, with `on_arrival=true`, or if only the client's own link lost the answer.
