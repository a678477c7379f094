# N3201: a new Debezium slot loses changes with no gap

State: open

**Found by** a tester, which is a model, at commit 6de7f98a, with `finds/feeds/debezium_misses_changes.py`. This is its account. No fix has been merged.

`debezium_misses_changes.py slot`. False alert. The connector loses its slot and its offsets, and misses a timely release. The hold is a violation, with no gap.
**Cause.** Only a snapshot's rows tell of missed changes (`RowChange.replacesMissedChanges`), and `snapshot.mode=no_data` gives none.
**Fix.** Count in the heartbeat's row, and make a skipped number a gap.
