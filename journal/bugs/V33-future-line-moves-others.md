# V33: a line from the future moved its source's next events

State: fixed

**Found by** a model, testing real processes with a record of clients' requests.

**How it showed.** A source 5 s behind the clock sent one line an hour ahead. Its next 5 s of events were applied at the present, and 12 holds were violations. A tag from the future reordered the lines of a post.

**Cause.** The refused event was given the present as an exact time, which became its source's last time.

**Fix.** It moves nothing. If only its tag is wrong, its own time or stamp stands. Otherwise it lies after its source's last event and promise, and before its next event or the present. That stretch is its
bound, and a gap for its type if it is over 1 s. The post's promise was suggested as the end, but says nothing of the events in that post. This also places a Kafka record from the future where it lies (part of V9).

**Tests.** `OwnTimesTest`. Both scripts pass.

**Cost.** A producer whose clock is far ahead, and whose log lags, puts its types in doubt for every key.
