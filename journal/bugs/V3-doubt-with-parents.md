# V3: a rule with parents forgot a doubt too early

State: fixed

**Found by** a model's review of the engine, and by a seeded search over the fillings of gaps.

**How it showed.** False violations after a gap, in rules with parent instances. A hidden login would have made a later one idle, or a hidden logout
would have let it begin a session. Either way the true session outlived the row's, and a use after the row's timer was a violation.

**Cause.** Two short cuts, each right only for rules with one level. For a child, `Deviations` skipped its search and left "what may differ as the row
enters its state" empty, which reads as "nothing outlives the row's timer". For a parent with no row, `Cases.isImplied` dropped a case that a blur
covered, though the blur ends with the gaps' memory and the case's doubt lasts longer.

**Fix.** Where nothing was searched, anything may outlive the row. After a blur a parent's case goes only when it agrees with the rows.

**Tests.** `DoubtLifetimeTest.aChildsDoubtOutlastsItsRowsTimer` and `aParentsDoubtOutlastsItsRow`. Both fail without the fix, apart from the case of an overflow that is announced in time.

**Cost.** Such doubt is kept for as long as it is real.
