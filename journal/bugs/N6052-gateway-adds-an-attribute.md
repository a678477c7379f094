# N6052: a log counts twice if two routes add different attributes to it

State: partly fixed

**Found by** a tester, which is a model, on real processes, from what [N5150](N5150-otlp-repeat-by-content.md) had left. Its control, with equal attributes, passed.

**How it showed.** A log came twice with the same type, span, nanosecond and declared fields. Only an attribute that named the gateway differed. It broke `at most once`.

**Cause.** `OtlpIds.ofContent` takes every attribute of a log for part of its identity.

**Fix.** A log that has a span, and a time finer than a millisecond, is a gap if its receiver has had one of that type, span and time in another request. Logs that one request has with one time are numbered, and so still count.

| Not used | Why |
|---|---|
| The same without a span | At 100,000 logs a second with microseconds, one in ten shares its time with another |
| Knowing such a log by its span, time and number in the request | A retry that is batched otherwise would renumber it, and it would count twice |
| Comparing only the fields that rules declare | Receivers do not know the rules |

**Test.** `RepeatedRecordsTest.soIsOneWithAnothersSpanAndExactTimeThoughItsAttributesDiffer`.

**Left.** A log with no span or a coarse time, and a retry that reaches another receiver. To close it, a node would hash the declared fields, and the lane would compare that as a second ID.
