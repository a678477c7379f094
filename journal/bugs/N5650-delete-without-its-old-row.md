# N5650: a delete without its old row has null or 0 in the other columns

State: fixed

**Found by** a tester, which is a model, that sent 32 kinds of Postgres column through a real connector.

**How it showed.** A table had the default replica identity, which the recipe says to change. A rule read a column of a deleted row, got null or 0, and gave a false violation.
By reading, two more faults needed the columns' types to be missing: `7` and `7.0` were two keys, and a zero date in a `not null` column was 0.

**Cause.** Postgres logs only the key of such a row, and Debezium fills in the rest: null, the zero of the type, or the column's default. No member of the change says so.

**Fix.** In a delete of Postgres, a value that may be made up is unknown, so an event that reads it is a gap. `--assume full-identity` makes all of them exact. With no schema the
defaults are not known, so only the columns in the record's key count, and a file, which has no keys, is refused. Without types, a string such as `7.0` becomes a
JSON number, which fits no key and no text, and MySQL's 0 is unknown as its NULL was.

| Rejected | Why |
|---|---|
| Doubt a row only if all but its key is null or 0 | The first guess. A column with a default gets that default, and then the row looks whole |
| Take one real value outside the key as proof of a whole row | `message.key.columns`, and an identity that is an index, break it |
| Refuse all of Postgres without the statement | It stops everyone who followed the recipe, though most read only the key of a deleted row |

**Test.** `RowChangeTest.whatMayStandInForADeletedRowsValueIsUnknown` and the two after it, and `DeletedRowsTest`.

**Cost.** Without the statement, an event that reads a real NULL or 0 of a deleted row is a gap.

**Updates.** By reading, and not seen: if a table's identity is an index that has the primary key and more, an update of its other columns has a `before` that is filled in likewise. So every old row is now read as a deleted one is,
and a value that may be made up does not stand in for a large one that the update left out. The first test above failed for updates before.
