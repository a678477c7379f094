# N3040: a failure was a violation though a dropped sum may have come first

State: fixed

**Found by** `EveryHistoryTest`, once it had rules with limits. It needs no edit, and 0.2.0 has it.

**How it showed.** A test of a total failed 10 ms before a dropped addition, within both bounds. It was a false violation.

**Cause.** `Margins` weighs racing sums by their amounts, and a dropped one has none. The gap analysis takes it only at its place, which was later.

**Fix.** Such a failure is a suspect, unless it follows from the event alone. It waits for [level 2](../doubt-and-levels.md).

**Test.** `IndirectDoubtTest.aDroppedSumThatIsStampedLaterMayHaveComeFirst`. **Cost.** None measured.
