# N2115: `check --debezium` reads a small export backwards

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/kafka/check_reads_changes_backwards.py`. This is its account. No fix has been merged.

- **Kind:** false alert. **Takes:** plain use, but only with an export whose times never rise, as when each partition has one transaction. **Script:** `check_reads_changes_backwards.py`.
- Each row's update is judged before its insert. **Cause** (read). In a file, changes have no source, so `NewestFirstLines` takes it to be newest first. `check.md` describes that guess, but it is never right for a topic's export. **Fix.** Let `--debezium` imply `--keep-order`.
