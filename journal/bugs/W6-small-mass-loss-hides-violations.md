# W6: after 20,000 drops, a quarter of the true violations had no verdict

State: fixed

**Found by** a model that played a day of a fleet's faults on real nodes.

**How it showed.** One source dropped 20,000 `release` events, twice. Of 4,184 planted violations, whose own events were all accepted, 1,087 got no verdict of any kind.

**Cause.** Any mass loss sampled its suspects, with a chance of 250 in its size. That assumed that the suspects *are* the lost events. But a loss has no keys, so every true violation that it
could have averted is a suspect too, and 99% of those were dropped.

**Fix.** Every suspect is listed until the rule's types have lost a million events in ten minutes. Each logged piece now says how many events it adds, and `LossTally` sums them for each rule, in periods of 30 s.
Every shard reads every notice, and the sums are in its checkpoints, so twins, replays and `check` decide alike. A piece that an earlier release logged adds nothing.

| Option | Why not |
|---|---|
| Sample once one piece's `lost_events` reaches a million. It needs no new field | That size is a lane's running total, over all types and for however long its loss lasts. So another rule's loss would count. And 64 lanes could each stay just under it, and list 60 million suspects |
| Sum the pieces' sizes | They are running totals, ten a second. A loss of 2,000 events a second would pass for a million in 10 s |
| Count suspects | A shard sees only its own, so verdicts would depend on the cuts |

None of those was built.

**Figures.** One run each, on four cores of a busy machine. The traces are from [`trace.py`](../mass-loss/trace.py), at 25,000 and 40,000 holds a second.

| | Before | Now |
|---|---|---|
| Planted violations with no verdict | 1,087 | 0 |
| `check`, 750,000 lost captures | 25,231 verdicts, 19 CPU-s | 750,300 verdicts, 31 CPU-s |
| `check`, 1,200,000 lost captures | 25,257 verdicts, 23 CPU-s | 566 verdicts, 20 CPU-s |
| Suspects in an overload that lost 10 million events | 36 | 25 |
| Its CPU-s per million accepted | 9.0 | 8.5 |

So a real overload ([H10](H10-three-times-capacity.md)) gives no more work, since it passes the million long before its deadlines come. The first runs, against the last release, did recover more slowly, and this change was suspected.
But the commit just before it, which is "Before" in the last two rows, was as slow. That difference was not traced here.

**Tests.** `MassLossTest`, `MassLossesTest`, `TraceCheckTest`. The simulator's oracle used to excuse any miss after 1,000 lost events, and now excuses none. The fault check and `bench` excuse one only after a million.

**Cost.** Below the million, a suspect costs about 17 µs and its room in the verdict log. A piece that joins several types counts in full for each of them.
