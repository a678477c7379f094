# N3105: a replay stores an expired verdict again

State: open

**Found by** a tester, which is a model, at commit 6de7f98a, with `finds/core/replay_stores_trimmed_verdicts_again.py`. This is its account. No fix has been merged.

`replay_stores_trimmed_verdicts_again.py`. **A repeat. A short retention, and a restart of all nodes.** 1 of 1. Control not run.

A reader with a cursor got 1 of 20 verdicts twice, with the same ID. **Likely cause.** `VerdictAppender` rebuilds its index from
what the log still has. **Fix.** Keep the IDs until every checkpoint is past them.
