# N4122: dismissing a mistyped gap exits with 0 while a rule waits for a stated delay

State: fixed

**Found by** a tester, which is a model, with `finds/promises/small_wrongs.py dismiss`. Once a sender had stated a delay of some seconds, `gaps dismiss` of an unknown ID said
"if there is one. Not every verdict could be searched", and exited with 0. The gap that was meant stayed.

**Cause.** An ID was refused only if it was proved not to be a gap's. That took every rule within 3 s of the present, and a log from which nothing had expired.
So the same happened on every cluster that was older than its retention. Allowing for stated delays, as first proposed, would have left that.

**Fix.** An ID is refused unless it is found, and nothing is dismissed then. `--force` dismisses one that cannot be found.
The search goes from the newest verdicts back, so a long log no longer hides an ID that was just read. The survey of the shards is gone.

**Test.** `TruthfulAnswersTest.aMistypedGapIsNotDismissedThoughARuleIsBehind`.

**Cost.** A closed gap needs `--force` if its verdicts have expired, lie over 3 s of searching back, or are yet to come.
