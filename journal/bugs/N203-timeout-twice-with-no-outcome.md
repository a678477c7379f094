# N203: after an edit, one timeout was two violations if no outcome had ever been accepted

State: fixed

**Found by** a model that tested the fix of [N172](N172-timeout-twice-after-an-edit.md) on real nodes. Release baf7057 has it too.

**How it showed.** A hold came before an edit of its `within`, and again after it. The old text reported the timeout, and the new one reported another when neither text fails.

**Cause.** The past was a gap of holds alone, which can only bring a timeout forward. That reasoning took the earlier timeout for unreported. It is the cause of [N140](N140-failure-again-after-an-edit.md).

**Fix.** That of N140. The second verdict is a suspect.

**Test.** `RuleEditsTest.aTimeoutOfTheOldTextIsNoViolationAgainThoughNoOutcomeWasEverAccepted`.

**Left.** Nothing.
