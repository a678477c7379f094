# N3703: one OTLP record from the future hid its sender's later holes

State: fixed

**Found by** a tester, which is a model, with `finds/fixes/otlp_wrong_time_hides_later_holes.py`. It gave 20 false violations. The fix of [N2402](N2402-otlp-discards-overtaken-records.md) caused it.

**Cause.** A hole began at the latest time of any record so far. After one that was an hour ahead, that was the hole's own end.

**Fix.** It begins at what the records before it have promised, and a record from the future promises nothing. If the record after a hole is dated before that promise, the hole lasts until it arrived.

**Test.** `NumberedSendersTest`. **Cost.** A repeat of a record from the future is one more gap.
