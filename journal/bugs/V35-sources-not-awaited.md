# V35: nobody waited for a source that backpressure turned away, or for a new type of a source of all types

State: fixed

**Found by** models on real processes: testers of the core and of the senders.

| False violations came when | Cause | Fix |
|---|---|---|
| A new HTTP, Python, Node or Kafka source got 429 for its first events, which were then late | Only an open source was held | The lane opens it, with a promise before those events |
| A change declared a type while a source of all types stalled | "All" was stored as the list of that moment | The lane logs that it has all, and adds a change's types in the entry of its marker. An open gap is replaced by one with those types |

**Tests.** `OwnTimesTest`. The three scripts pass.

**Cost.** A client that gives up after a 429 for its first post leaves a silent source. It did have events.
