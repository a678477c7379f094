# N8459: a rule's lag left out the ranges whose copies were too busy to answer

State: fixed

**Found by** a tester (a model), on real nodes.

**How it showed.** `status` gave a rule's `lag_ms` as 1 or 2 s, while both twins of a range were in long turns and 100 s behind. In [another run](../ten-minutes-of-backlog.md) only the leader was busy, and the lag was that of its resting twin.

**Cause.** The lag was the least cut among the copies that had answered. A busy copy's node answers for it, but only with the cut of its furthest rule, which was used for the cluster's lag alone.

**Fix.** No rule is further than the slowest leading copy, busy or not. A twin that trails is left out. A new copy that leads both old ones speaks for their range, since it publishes its verdicts before it is live. Without that, `status` had overstated a lag by up to 45 s, for six minutes.

**Tests.** Three cases of `RestingTwinTest`. That of the new copy failed without its fix. The others call a new function, and were not run without it.

**Left.** While a leader is busy, a rule that is behind the others in just that range shows their lag, and is marked `partial` only if the twin is silent too. The gauge of a rule's lag, and the pieces of a cut, still go by the old copies.
