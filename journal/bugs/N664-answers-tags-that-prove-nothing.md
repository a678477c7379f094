# N664: the tags in two kinds of answer proved nothing

State: fixed

**Found by** a model that tried each interface's tags in every other, after [W24](W24-a-time-passed-for-a-proof.md).

**How it showed.** A suspect where a violation was certain.

**Cause.** The tag's giver was not the incarnation under which the events were logged. Timed lines with no source get one of their own. And a retry with an `Idempotency-Key` is lent another than its first try had.

**Fix.** The first has the right giver. For the retry, the lane keeps the first try's giver as the bookmark of the key's source, which every release stores. The answer to a repeat has that.

**Test.** `BatchedPostsTest.theAnswersTagProvesAnOrder` and `soDoesThatOfARetry`.

**Cost.** About 11 bytes of log for each post with a key.

**Left.** A retry that comes after some 20,000 other keys of its lane finds only a receipt, which has no giver. Its tag is then a bare time, which claims no proof.
