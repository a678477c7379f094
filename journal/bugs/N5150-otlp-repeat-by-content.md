# N5150: a span or log that came again by another route counted twice

State: fixed

**Found by** a tester, which is a model, from two public reports about the OpenTelemetry Collector: gateways that duplicate spans, and a rotated file that is read again.

**How it showed.** One charge broke `at most once` if its retry had another resource, its attributes in another order, or a new time of observation.

**Cause.** `ExportReader` hashed the bytes of the record and of its resource. Collectors change both.

**Fix.** `OtlpIds` takes a record's identity where it has one: its number, a span's IDs and kind, or `log.record.uid`. Any other record is known by what its application wrote, and is a gap if only its resource or file differs.
The receiver's `SeenRecords` is gone, and it uses `Repeats` as Kafka does. [The design](../repeats.md) has the options.

The hashes changed, so a retry across the receiver's upgrade would have counted twice. A batch now states its hashes' version, and a lane that meets another forgets its IDs as at a failover, which makes such a retry a gap.

**Test.** `RepeatedRecordsTest`, of which six cases of seven failed before, and `RelayedLogsTest.soIsWhatAReceiverWithIdsOfAnotherVersionMayHaveHad`.

**Cost.** Two processes that write equal logs with one timestamp give one event and a gap. While receivers of both releases run, the lane forgets at each change between them, so more records are gaps.

**Left.** A log with no identity counts twice if two routes give the record itself different attributes. A file's line with no timestamp counts twice if it is read again after its ID is forgotten, since nothing dates it.
At a second receiver the lane takes a doubtful record for a repeat and says nothing. The `sampled` gap covers that.
