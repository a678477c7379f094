# N5951: after a late gap, every copy was sent the whole verdict log

State: fixed

**Found by** reading. A gap that is announced late reaches every copy, and each then read every verdict since its start, to find its own violations. With 872 copies and 2 MiB of verdicts, that is 1.7 GB out of one node.

| Option | Why not |
|---|---|
| One copy searches for all | Only each copy knows when its own violations are stored |
| Each copy remembers what it has reported | Its twin's scout may have reported more, and that twin may die before it withdraws them |
| The log decodes each page for each reader | It saves the bytes, and costs the same node far more CPU |

**Fix.** At level 3 a copy names its range. The log's primary decodes each batch once, and remembers for 30 s where its bindings lie (`BatchPositions`). It sends a copy only the batches that reach into its range, and skips the others without reading them.
It does not filter for a reader that knows a newer change of rules than it does.

**Test.** `WithdrawalsTest.aCopyIsSentOnlyTheViolationsOfItsOwnRange`.

**Left.** Past 65,536 batches in one search, the rest is sent unfiltered. The gain was not measured on a large cluster.
