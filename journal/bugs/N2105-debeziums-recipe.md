# N2105: Debezium by the manual gave wrong verdicts

State: fixed

**Found by** testers, which are models, with real Postgres and Debezium: `finds/kafka/debezium_recipe.py`, and `finds/feeds/debezium_misses_changes.py` (N3201, N3202).

| What went wrong | Cause | Fix |
|---|---|---|
| A large column read as `__debezium_unavailable_value` | Postgres does not log what an update left alone | It is the old row's value, or else [unknown](../unknown-values.md) |
| NULL read as the default, and no truncation came | The converter's and the connector's defaults | The recipe sets both |
| A repeat counted twice after a migration | The new default changed its row, which was part of its identity | The recipe again. With the old one, a change of Postgres with the same place and key and another row is a gap |
| A new snapshot of an empty table was no gap, and nor was a new slot | Only a snapshot's rows told of missed changes, and the recipe took none | The recipe takes a snapshot of the heartbeats alone, and that makes a gap. See [the decision](../debezium.md#changes-that-a-connector-missed) |
| With `--event-column`, a snapshot's rows counted as events | Only `event` got the ending | So does the member that gives the type, unless it is `op` |
| A `numeric` of negative scale was a gap | It comes with 2,000 zeros | They are stripped |

**Test.** `RowChangeTest`, `PartitionTest`. Only the scripts check the recipe, and none restarts the command across a snapshot.

**Cost.** A connector that is killed before it has first saved its offsets takes a new snapshot, which is a gap. A connector with the old recipe must be given the new one: nothing in its records shows a lost slot.
