# N7800: a rule that trailed another filled the memory, and was suspended

State: fixed

**Found by** a model that tested tiles on real nodes, in two ways.

| How it showed | Result |
|---|---|
| A post stated a delay of 45 s for a type of a rule with a timer of 40 s, beside any other rule | No tile was written. After 60 s out of memory the rule was suspended, and 29 of 122 violations never came |
| Two rules shared their rows, and a source of one stalled for 27 s | Every shard was out of memory for 70 s. The waiting rule was suspended, and 40 of 120 violations never came |

**Causes and fixes.**

| Cause | Fix |
|---|---|
| `RingEvictor` kept in memory any row that was due by the latest cut of all rules | It asks only the rules that would recall the row |
| A family's leading rule recalled every row that was due by its own time, whoever's deadline that was | A rule passes over the tiles in which it has no deadline. The instances of a trailing rule go to such tiles, without the parts of those ahead, and are folded only with their like |
| A copy that was out of memory took no input, so it never read that the source was back | It takes input while a rule waits for an overdue source, within the reserve that it has for relief. The leading rules stay where they are meanwhile |

Once the reserve is gone too, no rule now goes beyond the copy's latest cut. Before, a copy applied all that it held, which after a long wait can be far more than its memory.

| Not used | Why |
|---|---|
| Only comparing each deadline with its own rule's cut, as the tester proposed | Within one family the leader would recall those rows in its next pass, and they would be written again and again |
| A place in each tile's due rows for each rule | Every due block would be read once for each rule, also when none trails |
| One time for each tile before which the leader need not look | A fold, or one early deadline, brings all of the trailing rule's rows back at once |
| Handing the trailing instances to the engine, which has its own way to disk | Three times the size, and a step for each deadline |

**Tests.** `RingStoreTest.theRowsOfARuleThatTrailsByMoreThanItsTimerWaitOnDisk`, for three kinds of neighbour, and `ShareOfMemoryTest.aRuleThatWaitsForASourceHearsThatItIsBack`.
The first began by bounding all resident bytes. With a neighbour's timer of 7 days that was 8.0 MB against 5, though one row was left in memory: 800,000 rows in tiles of 64 KiB take that much index. It now counts the rows.

**Cost.** While a rule trails, a key that it shares has two rows on disk, and a row that was there already is written once more. No format changed for this.

**That test failed once,** and its message was not kept. It has no thread and no clock, and three runs of each case gave the same figures to the byte: 36,198, 1,403 and 40,623 rows against its bound of 50,000. So it has no race, and the cause is not known.
