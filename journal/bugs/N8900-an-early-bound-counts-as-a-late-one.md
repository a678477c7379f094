# N8900: a timer's early bound counts as a late one, so a true timeout just before a gap is withdrawn

State: open

**Found by** a tester, which is a model, once in a record of real processes. The engine alone then showed it.

**How it showed.** A post with `waited_ms=193` started a timer. Its true violation was withdrawn by a gap that began 0.2 s after the deadline, and left a suspect. That event could only have happened earlier than its stamp.

**Cause.** An instance keeps four bits for the error of the event that started its timer: the larger of its two bounds, rounded up to a power of two. So that deadline may be 268 ms off either way.
[N5602](N5602-withdrawn-just-before-a-gap.md) stores that as the violation's late bound. A gap that is told in time makes a suspect of it for the same reason. It reaches at most 1.1 s before a gap, and makes no false violation.

**Tried.** The shard also remembers the worst *late* bound that it has met, and caps a deadline's by that since the instance opened.

| The cap is in | Result |
|---|---|
| `Edges.latestNs`, which weighs a failure against gaps | Verdicts depend on batches and splits: 3 cases of `GapsInRacesPropertyTest` and `PlacementIsInvisibleTest` failed. The violation was still withdrawn |
| `Reporter.latestNs`, which gives the stored bound ([the patch](N8900-cap.patch)) | The violation stands, and the 2,040 cases of `GapsInRacesPropertyTest` pass. But one event of another key with a wide late bound has it withdrawn again |

So in the second, whether an alert is withdrawn depends on which keys share its shard, and on restarts, since older checkpoints lack the late bounds. Twins could then differ. It was left out for that.

An exact fix keeps the direction in the instance. Five of the 16 grades are unused, and could stand for "early only". But rows, rings, tiles and the scout all compare grades as numbers, and 0.4.0 would read those five as the narrowest.
A slip in any of those places would be a false violation, so that was not built.

**Test.** `LateEventsInRacesTest.norOneWhoseTimerCanOnlyHaveStartedEarlier` is expected to fail.
