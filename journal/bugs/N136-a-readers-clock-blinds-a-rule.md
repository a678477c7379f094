# N136: one suspension of a source whose events only read blinded a rule for good

State: fixed

**Found by** a model that read the code for [V23](V23-violation-or-suspect-by-chance.md), and shown with an engine test.

**How it showed.** After a `clock` gap of a source of `hold`, each later hold on an account that had closed before was only a suspect, until the gap was dismissed.

**Cause.** A gap that unsettles order puts every binding in any state, whatever its types. But to move an event that only tests an instance changes no state.

**Fix.** Such a gap holds back only the steps up to its end. As for the keys of [V21](V21-delayed-gap-blinds-every-key.md), the worlds are unchanged, and the violation is let through when it is ruled on.

**What was dropped, on paper.** Hiding only the readers' types would be more exact. But gaps that are joined, and the test for hastening, tell an unsettled order by its hiding all types.

**Test.** `GapScenariosTest.movingEventsThatOnlyReadLeavesLaterStepsExact`, which fails without the fix.

**Cost.** None. `inspect` and `status` still name the gap.
