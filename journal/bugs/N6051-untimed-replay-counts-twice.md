# N6051: records with no time count twice if they are replayed from beyond the window

State: fixed

**Found by** a tester, which is a model, on real processes, from what [N5151](N5151-repeat-beyond-the-window.md) had left. Its control, with a larger window, passed.

**How it showed.** 200 records with IDs and no times were written again 6 s after the last, with `--id-window 20` and `--max-delay 2s`. All 200 broke `at most once`, and there was no gap.

**Cause.** `PartitionIds` takes a repeat to come within `--max-delay` of its original. A replay after an outage seldom does.

**Fix.** Nothing in such a record tells it from a new one, and any memory of IDs has an end. So once an ID has been forgotten, the command exits with 2 at a record that has no time, unless the operator has given `--assume recent-repeats`. No record is lost.
Refusing at the first such record would also have stopped small topics, for which the window is a proof. Making them gaps would have left rules blind with nobody told.

**Test.** `PartitionIdsTest.otherwiseTheyCountOnlyUntilAnIdIsForgotten`. The test before it now makes that statement.

**Cost.** An outbox without times needs the option, and its operator learns that only after 100,000 records.
