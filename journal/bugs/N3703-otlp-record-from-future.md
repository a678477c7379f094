# N3703: one OTLP record from the future hides that sender's later holes

State: open

**Found by** a tester, which is a model, among the fixes for 0.3.0, with `finds/fixes/otlp_wrong_time_hides_later_holes.py`. This is its account. No fix has been merged.

`otlp_wrong_time_hides_later_holes.py`. **Kind:** false violations. **Promises:** P11, P20, P25, and otlp: missing numbers are a gap.

**It takes** one numbered record, even of an undeclared type, that is dated ahead. Any later drop by the SDK then gives false violations,
until that date has passed. 2 of 2 runs gave 20 of 20.

**Cause** (read). `NumberedSender.send` keeps that time as `latestNs`, also in the bookmark. A hole's promise is
`min(latestNs, untilNs) - 1 s`, which is then 1 s before the record *after* the hole. The promise and the gap skip the rest of the hole.

**Fix.** Keep no time that is ahead of the clock in `latestNs`, or take a hole's promise from the last promise.
**Elsewhere:** the test for a reused name, `timeNs > latestNs`, is blind for as long.
