# N7500: one client's `waited_ms` put every posted type in doubt, and could be lost

State: fixed

**Found by** two testers, which are models, on real nodes of 0.4.0.

**How it showed.**

| A post said | And then |
|---|---|
| A time of day as its wait | All 20 stored violations of another rule were withdrawn, by a gap of 7 days. It did so even when the post got a 400 |
| 700 to 999 ms | 47 of 60 true violations of another rule were suspects or withdrawn, whatever the token's `--types` |
| 6 s, and its node was killed just after the 200 | The false violation stood |
| 10 s, in which its node had a planned restart | The same |

**Cause.** The port read the parameter before the route had checked it, and told of it as if the node had kept the post out. That path is for the cluster's own trouble. It covers every posted type, waits in memory for a lane's
next question, and cuts a stretch off at the last promise of the node's earlier process. A short wait moved the post's arrival back, past a watermark that trails by only 600 ms, which the lane took for trouble too.

**Fix.** The wait [travels with the post](../stated-waits.md), and the lane logs what follows from it in the entry that takes the events. The port no longer knows of it. Over a day gets a 400, and counts for nothing.

Four more ways led from one client to every type, or lost its wait:

- A refused post that was mended took its first try's time, as the cluster's trouble. It is now the client's own wait.
- A refused post's gap began at its arrival. It now begins at the first try.
- A numbered client that repeats a post makes a gap. With a limited token, that now has only its types.
- Beyond 32 gaps in 10 s, a lane joins them, and gave all their types the earliest start. Gaps in judged time are now joined only with those of the same types.

**Test.** `StatedWaitsTest`, and a case of `OwnTimesOverHttpTest.parametersThatDoNotFitAreRefused`.

**Cost.** A new message, so it waits for level 4. Below that, a lane takes the wait for the node's: it is logged with the events, but for all posted types. Alerts on the types of a client that states waits come 0.5 s later.

**Left.** A long wait has no keys, so it withdraws for every key of its types. The client's other events may be queued behind the post, and their keys are not known.
