# N5252: twins differ for good after a rule is removed

State: fixed

**Found by** tracing the first sighting of [N3690](N3690-unconfirmed-sightings.md): twins logged "differ" at all 11 digests, from a second after 14 rules were removed.

**Cause.** A rule's tracker of gaps is closed when it hears that the cut has passed the removal. But a tracker with nothing to follow is idle, and hears nothing. An idle one can still have violations that an old, closed gap holds back, as after `sources retire`. Those are in the digest.

They stayed until some gap of any type lay ahead of the rule's cut, which wakes every rule. A removed rule waits for no source, so a twin that keeps up has passed a silence's start when it hears of it. A twin that lags or replays has not, and it alone forgot them.

No verdict was wrong, since a removed rule reports nothing. But `status` warned that verdicts may be wrong, a real difference would have been hidden, and the memory stayed in use.

**Wrong guesses.** The tester suspected a replay that knows of later changes of rules. A first test put another rule's gap just before the removal, and both twins kept the leftover. So did a twin that restarted from a checkpoint after the gap's start.

**Fix.** A rule that has a tracker and a time to stop is never idle (`Doubts.interest`). That also clears the leftovers in older checkpoints.

**Test.** `RemovedRuleTest`: a retired source, a held violation, a twin that is down during the removal, and another source's silence. It had 13 mismatches without the fix.
The sighting's run had retirements and silences before its removal, so it fits. Its data is gone, so that cannot be proved.

**Cost.** A twin of 0.3.0 that still has such a leftover differs from an upgraded one, until it is upgraded too.
