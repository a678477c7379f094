# N7017: a resting twin was taken for a level one

State: fixed

**Found by** two models that tested 0.4.0 separately, on real nodes after a burst.

**How it showed.** `can-stop` said yes beside a twin that was far behind, and alerts were then 8 to 25 s late. `inspect` and lists of instances gave answers that were 26 to 40 s old, while `status` gave a lag of 1 s.
`slicewatch_rule_lag_seconds` paged for a twin while alerts were on time.

**Cause.** Twins were level until they could [rest](../giving-way.md) for three minutes. The server had three ideas of the copy that speaks for a range: the first in the map, the one with the least lag, and the one whose slowest rule
was furthest. The last picks the resting twin too, if both wait for one silent source. `can-stop` and the metric had none.

**Fix.** `LeadingCopies` is the one definition: a copy *trails* if its furthest rule is over 2 s behind its twin's. Every cover passes over such a copy. `can-stop` says no while a twin trails, and the metric has a twin's lag under its own name.
A question first asks each node how far its copies are. A node answers that even while its copies are in long turns, which is when it matters.

| Not used | Why |
|---|---|
| Asking both twins, and taking the later answer | A list would scan twice, and wait for the slower |
| Waking the twin when `can-stop` is asked | It takes CPU from the leader in a burst, and a question should change nothing. So `--wait` may last as long as the burst |

**Test.** `RestingTwinTest`.

**Cost.** One more round trip for `inspect` and for each page. A scrape waits up to 1.5 s for a twin's node that has stopped answering, until the map says that it is down.
