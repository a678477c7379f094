# N7301: a burst deleted stored verdicts

State: fixed

**Found by** a tester (a model), on three disks of 4.3 GiB that held 207,000 verdicts.

**How it showed.** Within 20 s of a burst that broke no rule, 24,000 were gone, with over 2 GiB free.

**Cause.** Verdicts could keep only as much as was free, and a backlog took all but 2 GiB of that.

**Fix.** What lanes and spills hold counts as free for the verdicts' share. See [the budget](../one-budget-for-a-disk.md) for the options. The same run keeps all of its 213,600.

**Test.** `SmallDisksTest.whatWaitsInTheLanesCostsNoStoredVerdict`, and `DiskBudgetTest`.

**Cost.** A backup sends one more small message, at least every 3 s. It waits for level 4, and until then a backlog on the backup's disk still counts against verdicts.
