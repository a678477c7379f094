# N8501: a client's stated wait did not cover all that was queued behind it

State: fixed

**Found by** a model that read the fix of [N7500](N7500-stated-wait-doubts-every-type.md). The simulator then showed both cases.

**How it showed.** A numbered client sends one post at a time, and states a wait of 8 s only on the one that it has retried. Its capture, queued behind that, came too late for its hold, and the false violation stood if:

| Case | Cause | Fix |
|---|---|---|
| It was the client's first capture | The gap had the types that the client had sent so far | The lane logs that the client has a backlog, and until when. A type that is new in that time gets the same gap |
| The retried post was refused, and had no line that could be an event | Such a post reached no lane | One with numbers and a wait of a second or more does |

Widening the gap to all that the client's token allows would have been simpler, but for a client without a limit it brings N7500 back.

**Test.** In `StatedWaitsTest`: `soMayItsFirstEventOfAType`, also across a failover, and `eventsMayAlsoBeQueuedBehindARefusedPostThatHasNone`. `butNotOneThatComesAfterItsBacklog` guards the other side.

**Cost.** A note a second at most for each client that states long waits. A lane keeps the last 1,024.
