# N6052: a log counts twice if two routes add different attributes to it

State: fixed

**Found by** a tester, which is a model, on real processes, from what [N5150](N5150-otlp-repeat-by-content.md) had left. Its control, with equal attributes, passed.

**How it showed.** A log came twice with the same type, span, nanosecond and declared fields. Only an attribute that named the gateway differed. It broke `at most once`.

**Cause.** `OtlpIds.ofContent` takes every attribute of a log for part of its identity.

**Fix.** The receiver marks the IDs of logs that have no identity. For those the lane also keeps a hash of the type, the time and the declared fields, and a log with a new ID and a known hash is a gap.
That covers every receiver. Besides, a log that has a span, and a time finer than a millisecond, is a gap if its receiver has had one of that type, span and time in another request. Logs that one request has with one time are numbered, and so still count.

| Not used | Why |
|---|---|
| The same without a span | At 100,000 logs a second with microseconds, one in ten shares its time with another |
| Knowing such a log by its span, time and number in the request | A retry that is batched otherwise would renumber it, and it would count twice |
| A gap for all that is older than a failover, at one receiver too | Each node's restart would reject some seconds of every SDK's logs |

**Test.** `RepeatedRecordsTest.soIsOneWithAnothersSpanAndExactTimeThoughItsAttributesDiffer` and `RelayedLogsTest.aRecordWithNoIdentityIsAGapIfItReadsLikeAnEarlierOneOfItsTime`. Both failed before.

**Cost.** Two true logs with one type, time and declared fields give one event and a gap. Such a log takes two of the lane's 390,000 places.

**What cannot be noticed.** If a rule reads the attribute that differs, the two logs are byte for byte those of two actions. That is a limit, and the way round it is `log.record.uid`.
A lane that has forgotten the first one's hash was also called a limit here. That was wrong: see [N6950](N6950-otlp-retry-after-a-failover.md).
