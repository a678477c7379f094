# N337: under backpressure, a source whose post had a wrong line was called silent

State: fixed

**Found by** a model's random check on real nodes, which it then shrank.

**How it showed.** A source with its own times retried one post through 27 answers of 429, and then got a 400. Meanwhile it had become silent, so the ten right events behind that post were refused as late.

**Cause.** A refused post needs room in the log for its gap, so it meets backpressure too. That branch did not count its source as held back. It also admitted the post only once the horizon had reached the present.

**Fix.** The source counts as held back. The post is admitted once the horizon reaches its source's promise. The first half alone could have hung the lane, since the horizon may be waiting for that very source.

**Test.** `OwnTimesTest.aSourceWhoseWrongPostMeetsBackpressureIsNotSilent`. **Cost.** None.
