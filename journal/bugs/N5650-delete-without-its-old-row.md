# N5650: a delete without its old row has null or 0 in the other columns

State: open

**Found by** a tester, which is a model, that sent 32 kinds of Postgres column through a real connector.

**How it showed.** A table had the default replica identity, which the recipe says to change. A rule read a column of a deleted row, got null or 0, and gave a false violation.

**Cause.** Postgres logs only the key of such a row, and Debezium fills in the rest. No member of the change says so.

**Fix.** None yet. A delete whose columns are all null, 0 or empty, but for those in the record's key, could have them unknown. Or the operator could have to state the identity with `--assume`.

**Test.** None in the suite.

**Left.** All of it. By reading, two more need a departure from the recipe, in that the columns' types are not sent: `7` and `7.0` are two keys, and a zero date in a `not null` column is 0.
