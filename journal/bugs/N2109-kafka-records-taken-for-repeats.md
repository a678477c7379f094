# N2109: distinct Kafka records are dropped as repeats, and some repeats count twice

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/kafka/repeats_and_keys.py`. This is its account. No fix has been merged.

Cases of `repeats_and_keys.py`. The causes are read.

| Case | Kind, and what it takes | What happens | Fix |
|---|---|---|---|
| `unset_id` | Loss with no gap. A producer leaves a Protobuf `int64 id` unset | All such records have the ID "0", and only the first counts | `RecordReader.hash` spares only an unset string. Spare any unset field |
| `mongo` | Loss with no gap. Two deletes in one transaction | They differ only in their Kafka keys, and one is dropped. Check the envelope against a real MongoDB | Put the key into `RowChange.identity` |
| `failover` | False alert. MySQL fails over | A change with the same GTID and another `file` and `pos` counts twice | Leave those out if there is a `gtid` |
| `inner_id` | False alert. `--events-in` with `--id-column` | The ID is looked for outside the event, unlike every other column. It does log a warning | Look inside too, or refuse |
