# N172: after an edit, one timeout was two violations

State: fixed

**Found by** a model that tested the fix of [V25](V25-required-violations-were-suspects.md) on real nodes. It was a regression of that fix, and never released.

**How it showed.** A hold came before an edit, and again after it. The old text reported its timeout. The new text reported another, 7 s later, when neither text fails.

**Cause.** `EarlierStarts` reasoned that an instance which the past hid would have timed out sooner, unreported. After an edit that instance is the old text's, which reports it.

**Fix.** The reasoning is not used where a text has replaced another, and the binding's doubt began before that. The second verdict is a suspect again.

**Test.** `DoubtLifetimeTest.butNotIfAnOldTextHasReportedThat`, which fails without the fix.

**Cost.** None.
