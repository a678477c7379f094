# H5: a Kafka partition that stood still never became a gap

State: fixed

**Found by** a model, in a review of the feeds that it then reproduced on a real broker.

**How it showed.** With a transaction left open or the broker down, no rule gave any verdict for 100 s, and the source could not be retired.

**Cause.** The command posts five times a second, and opening a source counted as hearing it.

**Fix.** A posted source is heard only when it is new, when its promise or number advances, or when the lane turns it away. The same holds for HTTP sources with their own times.

**Tests.** `OwnTimesTest`. The case passes on a real broker.

**Cost.** A client that repeats one promise for the whole source wait is now silent, as an emitter is.
