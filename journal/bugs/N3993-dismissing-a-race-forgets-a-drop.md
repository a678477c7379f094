# N3993: dismissing a race's `unsure` gap also ends the doubt from drops that nobody dismissed

State: partly fixed

**Found by** a tester, which is a model, with `finds/dismissals/dismissing_a_race_forgets_a_drop.py`. One card's payments race,
and another card's refund is dropped. After `unsure` alone is dismissed, the second card, which has spent 20, gets the violation
"spent 110".

**Cause.** `RuleGaps.dismissedThroughNs` counts a dismissal of `unsureId`, and `WindowDoubt.review` removes every drop up to that
time, in all the rule's bindings.

**Fix.** `review` no longer applies that time to drops. `undismissed` already ends each by its own ID, or when all gaps are dismissed.

**Test.** `IndirectDoubtTest.aDropOutlastsTheDismissalOfUnsure` failed before the fix.
The script and its control pass.

**Cost.** None known.

**Left.** From reading, with no test and no fix tried: a look-up reports the doubt from a dropped origin under `unsure`, so there a race cannot be
dismissed without the drops.
