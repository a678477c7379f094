# N3993: dismissing a race's `unsure` gap also ends the doubt from drops that nobody dismissed

State: fixed

**Found by** a tester, which is a model, with `finds/dismissals/dismissing_a_race_forgets_a_drop.py`. One card's payments race,
and another card's refund is dropped. After `unsure` alone is dismissed, the second card, which has spent 20, gets the violation
"spent 110".

**Cause.** `RuleGaps.dismissedThroughNs` counts a dismissal of `unsureId`, and `WindowDoubt.review` removes every drop up to that
time, in all the rule's bindings.

Look-ups had one ID for the doubt from races and from dropped matches. So had windows, for drops from below level 2.

**Fix.** `review` no longer applies that time to drops. `undismissed` already ends each by its own ID, or when all gaps are dismissed.

Drops whose IDs are not kept have a second ID for each version of a rule, `RuleGaps.unnamedDropsId`, which shows as a `dropped` gap of the source `*`. A stored origin says whether it rests on a drop, also through
joined origins and chains of look-ups, and a mark keeps its last race and its last drop apart. A mark from below level 2 may be either, and counts as a drop.

**Weighed.** Keeping each drop's own ID in origins and marks would make both grow with the drops, and need the joining of IDs in two more places.

**Test.** `IndirectDoubtTest.aDropOutlastsTheDismissalOfUnsure`, `aDropFromBeforeLevelTwoOutlastsTheDismissalOfUnsure` and `DismissalsReachTest.aDroppedMatchOutlastsTheDismissalOfUnsure` failed before their fixes.
`aRacingMatchDoesNot` shows that a race can still be dismissed. The script and its control pass.

**Cost.** Up to 24 bytes in a mark. After `upgrade finalize`, the ID in an older `look-up:` verdict no longer ends its doubt. Newer suspects name the one that does.
