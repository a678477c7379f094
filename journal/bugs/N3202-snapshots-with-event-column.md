# N3202: with `--debezium --event-column`, a snapshot's rows count as events

State: open

**Found by** a tester, which is a model, at commit 6de7f98a, with `finds/feeds/debezium_misses_changes.py`. This is its account. No fix has been merged.

`debezium_misses_changes.py snapshot`. False alert. One insert and a new snapshot break `at most once`, in spite of the gap.
**Cause.** `RowChange.toEvent` puts `.snapshot` only in `event`, which that option bypasses. **Fix.** Add it whichever member gives the type. Look at `check` too.
