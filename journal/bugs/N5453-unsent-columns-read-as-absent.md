# N5453: A generated column and a zero date read as absent

State: fixed

**Found by** a tester, which is a model, with real Postgres 15, MySQL 8.4 and the manual's whole recipe. A rule with `not has(v)` gave a false violation.

| What went wrong | Cause | Fix |
|---|---|---|
| A stored generated column read as absent. So would an excluded one | It is not sent | A column that a row lacks is unknown, unless `--assume all-columns` is given. See [the decision](../debezium.md#a-column-that-is-not-in-the-row) |
| `before.status` read as absent without `replica identity full` (by reading) | Such an update has no old row | The row that an update lacks is unknown |
| `0000-00-00` and `2027-00-04` read as absent, and a zero date read as 1970 in a `not null` column | Debezium sends that, and takes it for no failure | In MySQL's dates, null and the epoch are unknown, unless `--assume no-zero-dates` is given |

Protobuf leaves out a NULL, so there the schema says which columns were sent.

**Test.** `RowChangeTest`, and `RecordReaderTest` for Protobuf.

**Cost.** An event that declares an optional column is a gap until a migration adds that, and after one drops it. So is one that reads a NULL date of MySQL. Each has its statement.

**Left.** These need a departure from the recipe, and no record shows them. Without `replica identity full`, a delete has null or 0 in each column that is not its key.
Without the columns' types, a zero date in a `not null` column is 0, like any other 0.
