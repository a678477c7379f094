# N5456: a post that starts inside a printed object still gets 400

State: open

**Found by** a tester, which is a model, that repeated its cases after the fix of [N5452](N5452-foreign-first-line-loses-the-batch.md).

**How it showed.** A log's lines were `{`, `  "host": "a",` and two right events, as when JSON is printed on several lines, and its end is lost or comes from another file. With `max_delay_ms` the post got 400, and neither event was taken.
They became a gap, so no verdict was wrong. But a shipper retries such a batch for ever, or drops it. The same lines later in a post cost nothing.

**Cause.** By reading: `JsonRecords` lets objects span lines if the body starts with a lone brace and a quote comes next. An object that never closes then takes the rest of the body.

**Fix.** The first case, with Node.js's bare names, was fixed by asking for that quote. For this one, an object that is still open at the end of the body could be read again, line by line.

**Test.** None in the suite.

**Left.** The case with quoted names.
