# V38: an old text blinded other rules, and a rule with a cycle never got over its past

State: fixed

**Found by** a model that tested rule changes on real nodes.

**How it showed.**

1. After a key field was renamed or removed, every event of that type was a `malformed` gap for every rule, for good.
2. In a rule with a cycle of states that had been added to a running cluster, violations that a silent source held back were never reported.
3. Replaced versions of such a rule never retired.

**Causes and fixes.**

| | Cause | Fix |
|---|---|---|
| 1 | An event that lacked a key of an *old* declaration made a gap by the type's name | The gap names the declaration (`Gap.ofDeclaration`), and reaches only the versions that read it |
| 2 | During a gap, states that can last are presumed of every binding, in place of a mark for each. Since that could stand for doubt from any earlier gap, all doubt was dated from the first gap ever, which was the past | The presumption is on account of the latest gaps alone. A row whose doubt is older leaves a mark |
| 3 | A version retired only once its presumption was exact, and with a cycle it never is. Each new gap also kept it | Only rows and cases give verdicts, so a replaced version with neither, and nothing held back, is finished |

For 2 the first idea was only to stop dating doubt from the first gap. That loses the doubt of a row that has lived since the past and ends during
a later gap, which is a false violation once that gap proves empty. Presuming nothing after a first gap is sound, but costs a mark for every key
that is seen while a source is silent.

**Tests.** `DoubtLifetimeTest`: `aPastThatHasTimedOut...`, `doubtFromThePastOutlives...` and `whatOnlyAnOldDeclarationMisses...`.
`RuleEditsTest.aTextWithACycleIsFinishedThoughItsPastWasAGap`, and for the gap that a feed makes, `ShardTest.anEventThatOnlyAnOldTextCannotRead...`. All fail without the fix,
but for `doubtFromThePastOutlives...`, which guards against the first idea and fails without the mark.

**Cost.** In a rule with a cycle that has had two gaps, a row that ends costs a look-up. No format changed.
