# N7610: a backtest's diff said that an edit removed a failure which the new text has too

State: fixed

**Found by** a tester, which is a model. A deadline was lengthened, so that it reached back past the backtest's start. The new text's failure was a suspect, and the diff said that one violation was removed.

**Cause.** `ViolationDiff` passed over suspects.

**Fix.** A violation is `undecided` if the other run has a suspect or a withdrawal for that rule and binding, at any time, since an edit moves deadlines. Suspects that both runs have cancel out, and each other one stands against one violation.

**Test.** `ViolationDiffTest`.

**Left.** Suspects that a mass loss only counts have no binding, and so explain nothing. A deadline that the new text puts after the backtest's end has not failed, so its violation is `removed`.
