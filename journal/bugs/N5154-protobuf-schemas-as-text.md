# N5154: one Protobuf record ended the command if the registry gave only text

State: fixed

**Found by** a tester, which is a model, with a real Apicurio Registry 2.3.1, which ignores `format=serialized`.

**Cause.** The command could read a schema only as a descriptor. Parsing text had been turned down for its libraries' size.

**Fix.** An answer that is not Base64 goes through Wire's parser, and `ProtobufText` turns the result into a descriptor. Protobuf's own library then resolves the names, so values are read by one piece of code.
A grammar of our own would have saved the libraries, but options and their literals are most of that language. Descriptors are still asked for, since they also carry groups and editions.

**Test.** `RecordReaderTest.aRegistryMayGiveProtobufsSchemasOnlyAsText`, which failed before. Avro, references, JSON, Protobuf and unknown IDs then passed with the real registry.

**Cost.** 3 MB in `lib/kafka`, which nodes do not load. The parser is in a package that Wire calls internal, so an upgrade of Wire may need changes.

**Left.** A schema with a group or an edition is refused if it comes as text.
