# N2803: a rule with a look-up never heard of an event that lacked a key

State: fixed

**Found by** a model that tested release 0.2.0, with `finds/verdicts/lookup_rule_ignores_keyless_gap.py`.

**How it showed.** Plain rules reported a `malformed` gap and suspects. A rule with a look-up reported a false violation and no gap.

**Cause.** Such a gap names one declaration of its type. `Gap.seenBy` looked for that among the rule's routes, whose types are the joined ones in a rule with look-ups.

**Fix.** It looks among the routes by which events arrive. It waits for [level 2](../doubt-and-levels.md).

**Test.** `IndirectDoubtTest.aRuleWithALookupHearsOfAGapOfItsDeclaration`. **Cost.** None.
