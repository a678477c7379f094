# N2707: an edit of a suspended rule was misreported, and with --fresh failed falsely

State: fixed

**Found by** a tester, which is a model, with `finds/teams/edit_of_suspended_rule.py`.

**How it showed.** The rule was called `adjusted`, and started empty. Its file could not be replaced.

**Cause.** `RuleDesk` ignored suspensions.

**Fix.** It is called `changed`, with its past and a warning. `--fresh` is refused with an adjustment that resumes. A suspended rule is no hazard. The leader sends an edit back if a suspension came in between.

**Test.** `TeamRulesTest.aSuspendedRuleThatAnAdjustmentResumesHasAPast`, `SameFileNameTest.aSuspendedRuleHasNothingToLose`.

**Cost.** None.
