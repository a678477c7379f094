# N140: after an edit, a failure that was reported is a violation once more

State: fixed

**Found by** a model, when it made `EditsKeepTheirPromiseTest` match violations and failures one to one. It was not run on real nodes.

**How it showed.** A rule fails in its first state and then keeps quiet: `on a fail "x" -> quiet`. A key fails, the rule is edited, and the key's next `a` is a second violation. Neither text alone fails at that step.

**Cause.** By reading the cases: whatever the `past` gap held, the new text fails at this step or failed at an earlier one, and that counts as a failure not yet reported. But the old text has reported it.
[N172](N172-timeout-twice-after-an-edit.md) was the same mistake for timeouts.

**Fix.** One test, `Cases.mayBeEarlierTexts`, now guards both shortcuts. Where a text has replaced another and a step's doubt reaches back before that, "it failed earlier, unreported" is not
argued, and the step is a suspect. Forms that count keep the shortcut, since more events make them fail at this very step. A step that fails in every filling is still a violation.

**Tests.** `RuleEditsTest.aFailureBeforeAnEditIsNoViolationAgainAfterIt`, and `assertNoFailureCountsTwice` in every case of `EditsKeepTheirPromiseTest`. Both failed before. The second passed on 5,000 seeds.

**Cost.** In a rule that keeps quiet after a failure, a key's first failure after an edit is a suspect too, until the `past` gap has timed out or is dismissed. The new text cannot tell the
two keys apart: the old text's row could, but the two versions have cuts of their own, so reading it would make twins differ.

**Left.** Nothing.
