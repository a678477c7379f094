# W15: a source's own times counted as exact, so 5 ms of skew was a false violation

State: fixed

**Found by** a model that used the product with its default settings.

**How it showed.** Two HTTP sources gave their own times and stated no error. A capture followed its hold by 2 ms, on a clock that was 5 ms
behind. It was placed before the hold, and the hold timed out as a violation that nothing withdrew.

**Cause.** `error_ms` and `ownTimes()` meant 0 unless told otherwise, so that a post's verdicts would equal those of `check` on the same lines.
That suits a file, which one program wrote. Live sources have a clock each, and nobody states an error that they have not thought about.

**Fix.** Both mean 50 ms, as `kafka --time-error` already did. `send` states 0, and files have no bound.

| Weighed | Why not |
|---|---|
| Refuse a source that states no error | It breaks every client, and most would copy a number from the docs |
| Let the lane assume 50 ms wherever a record has 0 | It could not tell a stated 0, such as that of `send`, from a missing one |
| Estimate the error from the promises' arrival | A late promise and a slow clock look the same |

So a Java bridge gets the new default only once it is built with the new library. An older one states 0 on the wire.

**Tests.** `BridgesTest.aFewMillisecondsOfSkewAreNoViolationByDefault`, which has a true violation beside the skewed pair, and `OwnTimesOverHttpTest`.
Tests and loads that relied on exact times now state 0.

**Cost.** A true failure that hangs on an order closer than 100 ms, or on a deadline missed by less, is a suspect. Rules wait 50 ms longer for
such a source. Its events are also searched for races, which exact ones were not.
