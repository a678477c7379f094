# N355: after a restore, the agent sent old lines under new times

State: fixed

**Found by** a model, on real processes.

**How it showed.** After `node vouch --restored`, a Python source that charged each card once had about 200 false violations of "at most once". After a restore from a backup, all of its lines since then came in one instant, and broke a rate limit.

**Cause.** The restored lane answered with its old position, and the agent went back to it. It lifts a line to its own last promise, which is meant for an `emit` that was paused. That put every old line just past what the
shards had judged, so the refusal of [N290](N290-restored-vouch-still-withdraws.md) did not apply.

**Fix.** When the cluster's position goes back, the agent forgets what it has promised, as a new agent would. The lines keep their own times.

**Test.** `ClientRelayTest.linesThatARestoredLaneHasLostGoAgainWithTheirOwnTimes`, which fails without it. Both scripts that showed it pass.

**Cost.** None. Lines whose segment the agent has deleted are a gap, as before.
