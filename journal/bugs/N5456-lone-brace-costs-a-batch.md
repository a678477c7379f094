# N5456: a post that starts inside a printed object still gets 400

State: fixed

**Found by** a tester, which is a model, that repeated its cases after the fix of [N5452](N5452-foreign-first-line-loses-the-batch.md).

**How it showed.** A log's lines were `{`, `  "host": "a",` and two right events, as when JSON is printed on several lines, and its end is lost or comes from another file. With `max_delay_ms` the post got 400, and neither event was taken.
They became a gap, so no verdict was wrong. But a shipper retries such a batch for ever, or drops it. The same lines later in a post cost nothing.

**Cause.** By reading: `JsonRecords` lets objects span lines if the body starts with a lone brace and a quote comes next. An object that never closes then takes the rest of the body.

**Fix.** An object that is still open at the end of the body now ends at the first line that starts with a brace where JSON allows no value. A document that was cut short has no such line, so all that is nested in it stays a gap.
Reading it again line by line was the first idea, but would have made events of its nested objects.

**Test.** `PostedEventsTest`, where seven new cases failed before.

**Cost.** Such a body is scanned twice.

**Left.** If the object was cut just where a value is due, as after a colon, the next event cannot be told from that value and is a gap. So are indented events.
