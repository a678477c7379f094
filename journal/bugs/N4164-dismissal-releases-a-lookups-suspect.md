# N4164: dismissing a late match reports a look-up's suspect as a violation

State: open

**Found by** a tester, which is a model, with `finds/variants/dismissal_releases_a_lookups_suspect.py`.

**How it showed.** A silent source returns with one late or dropped event, which is a look-up's match and prevents a failure. When that `late` gap is dismissed, the suspect becomes a violation.
It showed in 5 runs of 5, and the control passed. Rules with variables, windows or parents release nothing. It is a variant of N3991.

**Cause**, from reading. `RuleLookups` turns a late match into a `LATE` gap with no keys. That is no known loss, so `HeldBack` keeps the violation, and releases it with the gap.
