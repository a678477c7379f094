# N2107: Protobuf's usual imports read as empty

State: fixed

**Found by** a tester, which is a model, with `finds/kafka/protobuf_known_imports.py`. A `google.type.Money` that was set read as absent, and an `Any` that no rule read made its record a gap.

**Cause.** Registries list no reference for `google/type` and `confluent/type`, and an unknown import had no fields. Protobuf's printer fails for a whole message.

**Fix.** Those files are known. The message is walked field by field, and a value that cannot be read is [unknown](../unknown-values.md). So is a field of an import that is still not known, or whose bytes do not fit its type.

**Test.** `RecordReaderTest`. **Cost.** `proto-google-common-protos` is on the class path of the commands for Kafka.
