# N2809: doubt about a match or a window ran out during a gap that could have renewed it

State: fixed

**Found by** a model that tested release 0.2.0, with `finds/verdicts/match_doubt_ends_during_a_gap.py`.

**How it showed.** A session may have started, by a match in doubt, and its heartbeats were then lost. The doubt ended after one timer, and a later action was a violation.

**Cause.** Only the events that were seen renewed a mark or a run.

**Fix.** `RuleGaps.renewedUntilNs` lets each gap that meets the doubt renew it, as a step at its end would. It waits for [level 2](../doubt-and-levels.md).

**Test.** `IndirectDoubtTest.hiddenEventsRenewADoubt`. **Cost.** Marks are kept for as long as such a gap is open.
