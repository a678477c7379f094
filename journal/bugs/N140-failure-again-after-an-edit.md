# N140: after an edit, a failure that was reported is a violation once more

State: open

**Found by** a model, when it made `EditsKeepTheirPromiseTest` match violations and failures one to one. It was not run on real nodes.

**How it showed.** A rule fails in its first state and then keeps quiet: `on a fail "x" -> quiet`. A key fails, the rule is edited, and the key's next `a` is a second violation. Neither text alone fails at that step.

**Cause.** By reading the cases: whatever the `past` gap held, the new text fails at this step or failed at an earlier one, and that counts as a failure not yet reported. But the old text has reported it.
[N172](N172-timeout-twice-after-an-edit.md) was the same mistake for timeouts.

**Tests.** `RuleEditsTest.aFailureBeforeAnEditIsNoViolationAgainAfterIt` and `EditsKeepTheirPromiseTest.noFailureOfARandomRuleCountsTwice` are expected to fail.

**Left.** All of it. No fix was tried: to distrust every earlier failure after an edit would also make suspects of first failures, and no tester was left to weigh that. The key did break the rule, so the alert is a repeat with a new ID and time. It should be a suspect.
