# N2504: a rule that was applied again after a restore had no past

State: fixed

**Found by** a tester, which is a model, with `finds/operations/reapplied_rule_has_no_past.py`. 20 orders that had been
approved in the lost time were violations when shipped.

**Cause.** A lane that passed a loss marked as used only the types that the restored rules declare.

**Fix.** Lost entries may have held any event. `Rollback.noteAnyTypeUsed` says so, for a loss and for a rollback alike.

**Test.** `RestoredFoldersTest.aRuleOfNewTypesHasAPast`. **Cost.** After a loss, a new rule of new types has a `past`
gap unless it is applied with `--fresh`.
