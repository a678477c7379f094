# N2105: the recipe of `docs/debezium.md` gives wrong verdicts

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/kafka/debezium_recipe.py`. This is its account. No fix has been merged.

All are cases of `debezium_recipe.py`, with real Postgres and Debezium. It takes the connector's settings from that page. The causes are read, and the controls bear them out.

| Case | Kind, and what it takes | What happens | Cause and fix |
|---|---|---|---|
| `toast` | False alert. Plain use | An update of `status` makes a 6 KB column read `__debezium_unavailable_value`, with no gap | `RowChange.toEvent`. Take the value from `before` if it is there, and otherwise make the field a wrong one |
| `null` | Missing alert. Plain use | NULL reads as the column's default | Add `value.converter.replace.null.with.default=false` and its Avro and Protobuf equals to the recipe |
| `truncate` | Missing alert. Plain use | No `holds.truncate` ever comes | Add `skipped.operations=none` |
| `migrated` | False alert. A migration, and a kill of the connector before it saves its offsets | After `alter column set default`, a repeated insert has another `after`, and counts twice | `RowChange.identity` has the whole rows. Use the record's key in their place if it has one, which also mends `mongo` in N2109 |
| `emptied` | False alert. The connector loses its slot, and the table is empty at its new snapshot | A hold that was released meanwhile is a violation. With one row left in the table it is rightly a suspect | The only row of the snapshot is the heartbeat's, and `HeartbeatTopics.take` ignores `followsLoss`. Make that a gap of every partition. An outbox's table is nearly always empty |
