# N336: an accepted post in the last second of a `delayed` gap was called late

State: fixed

**Found by** a model's check of promises on busy cores, which it then shrank.

**How it showed.** A slow post got a 200, and its binding's verdicts said that it had been refused as late.

**Cause.** Such a gap lasts 1 s longer than its wait, for the sake of tags. The frontier ran to its end without waiting for posts, though one that came in that second no longer counted as inside it.

**Fix.** The frontier waits for posts again from the end of the wait.

**Test.** `PostedTimesTest.aSlowPostAtTheEndOfADelayedGapIsNotLate`. **Cost.** None.
