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

**A file's line with no timestamp** still counted twice if it was read again after its ID was forgotten, as when a host restarts with its Collector and its receiver. It is now always a gap, and the answer says to parse its time.
Counting such lines until an ID is forgotten would have turned them all into gaps at some later restart, with no change by the user. `RepeatedRecordsTest.aFilesLineWithNoTimeOfItsOwnIsAGapSinceItMayBeReadAgainAtAnyTime` failed before.
A line from which the Collector has removed every `log.file.` attribute is byte for byte an SDK's log that was observed twice, so nothing can notice that.

Routes that add different attributes are [N6052](N6052-gateway-adds-an-attribute.md). At a second receiver the lane takes a doubtful record for a repeat, which the `sampled` gap covers.
