# N2106: records or keys that seem to name many schemas stop their partition for ever

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/kafka/unknown_schemas_stop_partition.py`, `finds/kafka/repeats_and_keys.py`. This is its account. No fix has been merged.

- **Kind:** hang, with no warning. **Takes:** plain use: good Avro values with 8-byte numbers as keys, and any option that names `@topic`, `@key` or a header.
- **Script:** `unknown_schemas_stop_partition.py keys` and `values`. In 60 s the registry was asked about 900 times for the same 88 schemas, and nothing was relayed. So about 100 different numbers in one poll are enough. For keys, they must differ above their lowest 24 bits.
- **Cause** (read). `Partition.add` gives up the whole poll at each unknown ID, and it is fetched again. `SchemaRegistry.fetch` forgets "no such schema" after 5 s, before the poll is through.
- **Fix.** Keep the records before the one that waits, and ask for all of a poll's IDs at once. Decode a key only if it can be used.
- **The same guess** in `RecordReader.key` makes the key 42 null once there is a registry, so each event that uses `@key` is a gap: `repeats_and_keys.py long_key`.
