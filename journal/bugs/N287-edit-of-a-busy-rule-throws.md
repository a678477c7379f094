# N287: editing a busy rule threw in every shard

State: fixed

**Found by** a model on real processes, and by the property tests of edits in CI. It was never released.

**How it showed.** After one edit, both twins threw and abandoned the old text. None of its 40 true timeouts got a verdict.

**Cause.** Two fixes met. The record of recent ends for [V18](V18-a-dropped-event-that-fails.md) watched healthy rules by a table of their states, and an edit now adds states.

**Fix.** That record was removed, also for [N284](N284-recent-ends-fill-the-memory.md).

**Tests.** `EditsKeepTheirPromiseTest.ofRandomRules` and `EditsUnderGapsTest`, which threw.

**Cost.** V18's remainder is back.
