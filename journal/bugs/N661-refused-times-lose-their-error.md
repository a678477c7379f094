# N661: the times in a post with wrong parameters lost their error

State: fixed

**Found by** a model that tested [W13](W13-refused-events-did-not-race.md) on real processes.

**How it showed.** False violations that stood, 10 in 10. A post had a time that was 45 ms fast, and got a 400 since it lacked `max_delay_ms`. Or it stated `error_ms=500` beside a misspelt parameter.

**Cause.** A refused event is placed at its own time. With wrong parameters it had the error of the node's clock, or the default in place of the stated one.

**Fix.** `error_ms` and `max_delay_ms` are each kept if they can be read. A time with no stated error has 50 ms.

**Tests.** `BatchedPostsTest.aTimeInAPostThatMayHaveNoneHasTheUsualError` and `RefusedPostsTest.aWrongParameterDoesNotCostTheStatedError`. **Cost.** None.
