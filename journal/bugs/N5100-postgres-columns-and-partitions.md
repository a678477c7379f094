# N5100: Partitioned tables, padded keys and NaN gave false violations

State: fixed

**Found by** a tester, which is a model, with real Postgres 15 and Debezium 3.7.1 and the manual's settings. Each showed in 2 of 2 runs.

| What went wrong | Cause | Fix |
|---|---|---|
| A partitioned table's changes were ignored | They had the partition's name | The recipe publishes through the root |
| A `char(8)` key and a `text` that refers to it were two keys | Postgres sends the padding | The recipe sends each column's type, and `ColumnType` strips the padding. With no type, text that ends in a space is unknown |
| A `numeric` that was NaN read as absent | Debezium's binary decimal has no NaN, so it sends null | The recipe sends strings, and NaN is unknown. So is a null in the binary form |
| Any other value that Debezium cannot convert, or whose type it does not know, would read as absent (by reading) | Its defaults | The recipe stops the connector for the first, and sends the second as bytes |

Strings alone would have caused a new fault, since the binary form drops trailing zeros and the string keeps them: `1000.0` and a `bigint` 1000
would be two keys. So a column whose type is a number is read as one. A `jsonb` column stays text, since rules may read it whole, and the general reader follows paths into it.

**Test.** `RowChangeTest`, `RecordReaderTest` for Avro, and `DebeziumTest`, which now takes its settings from the manual, and has a partitioned table with a padded key.

**Cost.** With the old settings, a `numeric` that is NULL and text that ends in a space are gaps for the events that read them.

**Left.** No record shows that a table is a partition, so a connector with the old publication is not refused. Protobuf's schemas are not searched for the columns' types.
