# N4164: dismissing a late match reports a look-up's suspect as a violation

State: open

**Found by** a tester, which is a model, with `finds/variants/dismissal_releases_a_lookups_suspect.py`.

**How it showed.** A silent source returns with one late or dropped event, which is a look-up's match and prevents a failure. When that `late` gap is dismissed, the suspect becomes a violation.
It showed in 5 runs of 5, and the control passed. Rules with variables, windows or parents release nothing. It is a variant of N3991.

**Cause**, from reading. `RuleLookups` turns a late match into a `LATE` gap with no keys. That is no known loss, so `HeldBack` keeps the violation, and releases it with the gap.

**Tried.** In a rule with look-ups, `Timeline.knownLossesEndedBy` counted each `LATE` gap as a known loss, and `Timeline.mergeOldest` joined such gaps
only with each other. Both apply only at level 2. The cost is that a true failure stays a suspect after such a gap is dismissed.

A new case of `DismissalsReachTest` had a silence, a suspect, a late match and a dismissal, alone and with 40 more gaps. It failed without the change
and passed with it. With no late match, the violation was still released. The engine's tests passed, and so did the script, its `dropped` case and its control.

**Left.** All of it. The change is not in this release, because `SeedsTest` and the simulator's tests of dismissals had not finished in time.
`HELD_BACK_IS_RELEASED` is the check to watch, since the change releases fewer violations.
