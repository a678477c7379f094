# N1206: during a failover, a post's first answer was a 422 with no `accepted`

State: fixed

**Found by** the fault check, twice: in 1 post of 262, and 1 of 175. Each had one good line and one with a tag from the future.

**Cause.** The lane committed the post, and its answer was lost with the primary. The node sent the post again by itself, so the lane saw a repeat from a source with a refusal.
Since [N5](N5-refused-lines.md) it answered that with "any of them may have been refused". That was meant for a client's own retry, but this client had asked once, and never learned which line was a gap. No event was lost.

**Fix.** The lane logs which lines it refused, as runs, and keeps them for each source's last such post (`RecentRefusals`). A repeat gets the first answer. So does the retry of a good post from a source that once had a refusal, which used to get 422 for ever.

Reading every other answer for the same fault found two that said "nothing was taken" when the post may have been. A client that sent it again without numbers would have had it applied twice. Both now give 503.

| Answer | When |
|---|---|
| 429 or 400 | A copy went unanswered, the rules changed, and the post was turned away after it had been read again |
| 429 | The post was taken, but the gap that it makes for an old text met backpressure. This one has no test |

**Not chosen.** Judging the repeat's lines again: whether a time is late or in the future depends on when it came. Keeping the lines with the source: they would be lost when it shrinks to a receipt, and have no common bound.

**Left.** The table is bounded, so a retry from before a source's last refusal, or after 10,000 other sources had one, still has no count. A 409 can still pass a copy that is taken a moment later, but that post has numbers, so sending it again is safe.

**Tests.** Four in `RetriesTest`, one in `PostDeskTest`, and `TruthfulAnswersTest.everyRefusedLineIsListedAndSoAgainToARetry`, which now demands the count and the lines.
