# N8401: a false violation stood because it had expired

State: fixed

**Found by** seeds 14100000394 and 14100000493, of 600 new ones at e1f756ab. Both broke `NO_FALSE_VIOLATION`.

**How it showed.** Verdicts were kept for 12 s. A violation was reported, and every node lost power. The late event that averted it was judged over 20 s later, and nothing was withdrawn.
The manual allowed that. But a backlog may last ten minutes, so with a short retention, being behind changed a verdict.

**Cause.** A shard's search for violations read the verdict log as any reader does, from the first verdict that has not expired.

**Fix.** Since [N3105](N3105-expired-verdict-stored-again.md), expired verdicts stay on disk until they are 20 minutes old, or their room is needed. A search now reads those too. No message has changed.
It withdraws only what it would have withdrawn with a longer retention.

**Test.** `WithdrawalsTest.alsoOnceTheViolationHasExpired` failed before, and so did both seeds.

**Limit.** A violation that has left the disk cannot be withdrawn, since nothing else remembers it. The rule still reports the gap, with its time.
