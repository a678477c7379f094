# N8618: a leader that had just begun to watch told that all was well while a trouble lasted

State: fixed

**Found by** a tester, which is a model, by reading: adding a destination for troubles again sent a webhook an all-clear.

**Cause.** A trouble is listed once it has lasted 9 s, and a new watch has seen none for that long. A stand-in that got a leader waited for this reason, but the leader did not. The same went for a leader that had just started, or had just been elected after a time with none.
With [N8617](N8617-a-rolling-restart-strands-a-trouble.md) it also resolved PagerDuty's alerts of troubles that lasted, as another model then showed on real processes.

**Fix.** No node reports a whole list until it has had a leader for 9 s. Its receiver is told nothing meanwhile, so that Slack still gets the all-clear that is due.

**Test.** `TroubleWatchTest.norWhenALeaderHasJustBegunToWatch`.

**Cost.** A true all-clear after an election may come 10 s later.
