# N2108: whole seconds and local times were taken at face value

State: fixed

**Found by** a tester, which is a model, with `finds/kafka/wrong_times.py`. Its case `incremental` is in [N2103](N2103-kafka-records-promise-too-much.md).

**Cause.** MariaDB and MongoDB give only a change's second, which got a bound of 50 ms. Avro's `local-timestamp` was a plain number, and so in UTC.

**Fix.** A batch with such a change has a bound of 1 s. Adding the second to the stated error came first, and failed: a bound of over 1 s is a `clock` gap. Demanding `--time-error 1s` would have stopped running commands. A local timestamp is written with no zone, so `--zone` applies.

**Test.** `PartitionTest`, `RecordReaderTest`. The envelopes follow Debezium's source, and no such database was run.

**Cost.** Such changes race with other feeds' events within a second. A rule that read a local timestamp as an `int` must read it as `text`. `check` takes every time in a file as exact, these too.
