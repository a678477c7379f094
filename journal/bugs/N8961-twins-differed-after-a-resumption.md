# N8961: twins were said to differ after a rule was suspended and resumed

State: fixed

**Found by** seed 14900000378 of the simulator, and by a run of `new-chaos-edits` on real processes. It came from [N8954](N8954-a-race-across-a-change-of-rules.md), and was never released.

**How it showed.** An error said that a shard's verdicts may be wrong, with no fault. The verdicts were right.

**Cause.** A stopped version is sent events for a second more, for its races, and they entered the digest of its steps. Twins need not get those in the same period, and a resumed version shares that digest.

**Fix.** `StepDigests` leaves out events from after a version has stopped.

| Not used | Why |
|---|---|
| Comparing no steps of a resumed rule for a period more | The seed passes with that too, but it would hide true differences there |

**Test.** The seed, which fails without the fix.
