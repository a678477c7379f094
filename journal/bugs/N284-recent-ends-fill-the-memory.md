# N284: a record of recent ends filled the memory of a healthy cluster

State: fixed

**Found by** a model that tested the fix of [V18](V18-a-dropped-event-that-fails.md) on real processes. It was never released.

**How it showed.** With 80 rules of the form `no X after lock until unlock`, 3,000 rounds a second and no live instance, the record took 684 MB, and 1 GB nodes answered 429 for 18 s at a time.

**Cause.** Each rule noted its last 20,000 ends in each shard, with no gap at all. That bound was for one rule, and the memory cannot go to disk.

**Fix.** The record was removed. It had also made such a rule three to six times slower, and threw after an edit that adds states. A bound for the whole node would have made one rule's verdicts depend on another's load.

**Test.** `GapScenariosTest.healthyRoundsKeepNothing`, which fails with the record.

**Cost.** V18's remainder is back.
