# N2712: backtests took events that were not kept for absent, and kept ones for dropped

State: fixed

**Found by** a tester, which is a model.

| Script in `finds/teams` | What happened | Cause | Fix |
|---|---|---|---|
| `new_field_spoils_kept_events.py` | After a field was added, every earlier event counted as dropped, and the backtest found nothing | A playback's program has one change, so no field was dispensable | The catalog says which fields were added, and when. They are dispensable unless a tried rule reads them, and then the run starts at their declaration |
| `backtest_false_violation.py redeclared` (N2714) | It ran through a time in which an event was not declared | An edit did not list the events that it removed | It does, from level 2. An earlier edit counts as having removed every event |
| The same, `optional` | A field that was added and then made optional counted as absent | Only neighbouring declarations were compared | `Declared` compares the present one with each before it |
| The same, `unread` | A line that lacked one new field lost the others too, which then counted as absent | The fallback reading logged no trace of them | It logs whether each was there. One that was is a drop for a rule that reads it |

Keeping the whole files for each change that removes an event would have needed no new member. It was not taken, since
the map would grow by all rules for each such change.

**Test.** `DeclaredTest`, `ConversionTest`, and `KeptEventsTest.aFieldThatWasAddedLaterAndThatNoRuleReadsSpoilsNoEvent`.

**Cost.** `events` now starts where a backtest would, and takes `--emitted` too. After an upgrade, runs start no earlier
than the last edit of 0.2.0 whose files are no longer stored whole.
