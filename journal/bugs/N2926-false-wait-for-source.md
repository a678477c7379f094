# N2926: the console says that every rule waits for a source

State: fixed

**Found by** a tester, which is a model, at commit c0e276ff. It has no script.

Seen in a real browser, on three nodes with `examples/tallyfin.rules`.

**Steps.** After the late post of N2924, which had `max_delay_ms=100`, open Rules.

**Expected.** No warning, since the lag is under 1 s.

**Got.** For minutes every rule "waits for a source", while Cluster lists no wait and no source. The trigger was not isolated.

**Cause.** The late post was not the trigger. Any post without a promise keeps its types 0.3 s behind the others, and a shard reports any such type as a wait.

**Fix.** `waits_for` names a source only if the rule is over 2 s behind.

**Test.** `ReportedLagsTest.aRuleWaitsForASourceOnlyIfThatMakesItLate`. A test in a browser would depend on the machine's speed.
