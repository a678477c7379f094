# H2: once doubt had filled the memory, dismissing and removing did nothing

State: fixed

**Found by** a model that stress-tested real processes, and one that reviewed what the docs admit.

**How it showed.** A source went silent, and the violations that its gap held back filled the memory. `gaps dismiss` and `rules apply` reported
success, and no rule was ever checked again.

**Cause.** A copy that is out of memory reports no progress, so it takes no more of the log and the lanes hold their frontiers. A dismissal or a
removal is placed at the present, which is beyond that frontier.

**Fix.**

- Every delivery, also an empty one, tells the place of the lane's latest dismissal or end of a gap. A full copy reads on until it has passed that, or a rule's
  removal. It has a reserve for this of an eighth of the budget and 128 MiB.
- A lane that is held also places the dismissal of a silent source's gap at its frontier, so that the sources' backlog need not fit first. Only those gaps: dismissing
  an overflow or a rule's past any sooner than the operator said could give a false violation.
- If the reserve is gone and a rule is to be removed, the copy abandons it at once, and reports a gap.

**Test.** `FullOfDoubtTest`.

**Cost.** A delivery has one more field. A node may go over its budget by the reserve.

**Rejected.** Dropping the oldest held-back violations loses verdicts. Mapping doubt to files would hold eight times as much and then stop in the same way.

**Later.** Held-back violations, cases and marks now go to disk: [W7](W7-held-back-fills-memory.md), [N413](N413-out-of-memory-after-a-dismissal.md). The way out above remains for a node whose disk is full too.

**After a failover.** The place of a dismissal was in the primary's memory, so the operator had to dismiss again. Both copies of a lane now take it from the log. A head does not name it, so after a restart the lane tells the latest time in its log, and a full copy may use its reserve for that much. `ReliefTest` covers it.
