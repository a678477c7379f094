# N8459: a rule's lag left out the ranges whose copies were too busy to answer

State: fixed

**Found by** a tester (a model), on real nodes.

**How it showed.** `status` gave a rule's `lag_ms` as 1 or 2 s, while both twins of a range were in long turns and 100 s behind. In [another run](../ten-minutes-of-backlog.md) only the leader was busy, and the lag was that of its resting twin.

**Cause.** The lag was the least cut among the copies that had answered. A busy copy's node answers for it, but only with the cut of its furthest rule, which was used for the cluster's lag alone.

**Fix.** No rule is further than the slowest leading copy, busy or not. A twin that trails is left out.

**Tests.** Two cases of `RestingTwinTest`. They call a new function, so they were not run without the fix.

**Left.** While a leader is busy, a rule that is behind the others in just that range shows their lag, and is marked `partial` only if the twin is silent too.
