# N287: an edit of a busy rule threw in every shard, and its live instances were forgotten

State: fixed

**Found by** a model that tested the fix of [N171](N171-edit-shifts-a-keys-rounds.md) on real nodes. It came of that fix and one of [V18](V18-a-dropped-event-that-fails.md) together, and was never released.

**How it showed.** A timer of 12 s became 13 s. Both twins threw in `Interest.inUntraced` and abandoned the old version, so 40 true timeouts had only a gap.

**Cause.** V18's record of recent ends gave healthy rules an interest that did not watch for an edit's time. It was sized by the states before the edit, and a timer took a row to one that the edit had added.

**Fix.** That record was removed, for [N284](N284-recent-ends-fill-the-memory.md). Every interest that is not idle sees each step while an edit lies ahead. The script passes.

**Test.** `RuleEditsTest.aTimerMayTakeABusyKeyToALingeringStateBetweenTwoOfItsEvents`. It was written after the fix, and has not been seen to fail. `EditsKeepTheirPromiseTest.ofRandomRules` and `EditsUnderGapsTest` did throw, in CI.

**Cost.** V18's remainder is back.
