# N2322: with an agent, nothing says that the cluster is down while one node lives

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/emitters/no_problem_while_cluster_is_down.py`. This is its account. No fix has been merged.

`no_problem_while_cluster_is_down.py`. **Misleading. Two nodes of three down.** Runs: 3 of 3.

`stats().problem` is empty, nothing is logged, and `close()` is true.

**Cause, read.** `ClockFiles.publish` renews `reading` whenever any node tells the time. The same should hold while batches get 403 or 429. **Fix.** Renew it only while batches are taken.
