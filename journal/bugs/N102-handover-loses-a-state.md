# N102: after an edit, keys that broke both texts got no verdict, with no sliding window

State: fixed

**Found by** a model that edited one timer of four hand-written rules on real nodes. The first fix of [V37](V37-handing-keys-to-a-new-text.md) had caused two of the four.

**How it showed.** A second login was taken for a first, a locked door for an unlocked one, and a second payment for a first.

**Cause.** `Handover` took a line of a cycle for a fresh start if any line of the first state had its event and target, whatever that line set or came after. It also forgot an instance at an arrow to its own state
without asking in which state the new text would start, and dropped that line's failure.

**Fix.** A line starts afresh only if every line that the first state may take has its target and its assignments, so the first two are violations again. In the others the instance lingers, as in V37,
and its failure is a suspect. That holds with `--fresh` too, which waives only what variables hold.

**Test.** `RuleEditsTest.aKeyDoesNotLoseItsStateWithOrWithoutAPast`.

**Cost.** After `at most once` is relaxed, each live key may get one suspect, even with `--fresh`.
