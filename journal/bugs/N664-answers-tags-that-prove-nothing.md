# N664: the tags in two kinds of answer proved nothing

State: partly fixed

**Found by** a model that tried each interface's tags in every other, after [W24](W24-a-time-passed-for-a-proof.md).

**How it showed.** A suspect where a violation was certain.

**Cause.** The tag's giver was not the incarnation under which the events were logged. Timed lines with no source get one of their own. And a retry with an `Idempotency-Key` is lent another than its first try had.

**Fix.** The first has the right giver. **Test.** `BatchedPostsTest.theAnswersTagProvesAnOrder`.

**Left.** The retry, which is `BatchedPostsTest.soDoesThatOfARetry`. The lane would have to store 8 more bytes for each key. The tag still puts its bearer after the events in the trace.
