# N57: accepted events of a watched Python source were also reported as late

State: fixed

**Found by** a model that was asked to break the fixes, on real processes. The fix of [N4](N4-bound-reaches-judged-time.md) caused it. No release has it.

**How it showed.** With no fault, a source of 750 events a second had four `late` gaps in 40 s, and up to all 20 true violations of a running total were suspects.

**Cause.** An agent's bound differs from batch to batch, so it can reach behind the last promise. I cut bounds at the promise for emitters, but a relayed batch is written under a passing source, which has none.

**Fix.** It is cut at its log's promise too.

**Tests.** `OwnTimesTest`.

**Cost.** None known.
