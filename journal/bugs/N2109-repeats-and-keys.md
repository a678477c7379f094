# N2109: distinct records were dropped as repeats, and repeats counted twice

State: fixed

**Found by** a tester, which is a model, with `finds/kafka/repeats_and_keys.py`.

| What went wrong | Fix |
|---|---|
| Protobuf records with an unset number as their ID all had the ID 0 | A default value is no ID |
| Two deletes of one MongoDB transaction differed only in their keys | The key and `updateDescription` are part of a change's identity |
| After MySQL's failover, a repeat had another file and position | With a GTID those are left out. An equal change at another position of the same file is a gap |
| With `--events-in`, the ID was looked for only outside the event | Each wrapped event may have its own |
| CloudEvents of two sources with one `id` counted once | The source is part of the ID |

**Wrong guess.** The key and the place alone seemed enough. But a key need not be unique, the rows of one `COPY` share a place, and MongoDB's transactions have one. So a search has a third answer, "perhaps", which is a gap.

**Test.** `RecordReaderTest`, `RowChangeTest`. **Cost.** Protobuf cannot tell a real ID of 0 from none, so a repeat of that one record counts, with a warning.
