# N4164: dismissing a late match reports a look-up's suspect as a violation

State: fixed

**Found by** a tester, which is a model, with `finds/variants/dismissal_releases_a_lookups_suspect.py`.

**How it showed.** A silent source returns with one late or dropped event, which is a look-up's match and prevents a failure. When that `late` gap was dismissed, the suspect became a violation.
It showed in 5 runs of 5. It is a variant of N3991.

**Cause.** A late event cancels the held violations of its keys. But `RuleLookups` turns a late match into a `LATE` gap with no keys. That was no known loss, so `HeldBack` kept the violation, and released it with the gap.

**Fix.** At a dismissal, a `late` gap of a rule with look-ups counts as a known loss. So does a joined gap of such a rule, since it may have a `late` part.

| Option | Why not |
|---|---|
| Add `LATE` to `Reason.isKnownLoss` | Such violations would not be held at all. Held violations are in the twins' digests, so a twin of 0.3.0 would report a difference |
| Join `late` gaps only with each other, as a first attempt did | It changes the IDs of joined gaps, which suspects name. A twin of 0.3.0 would give one verdict another text. It also misses the gaps that 0.3.0 has joined already |
| Count `late` gaps in every rule | Tried. Other rules get late events with their keys, which cancel what they may have prevented. Their keyless `late` gaps come from lanes and may be mere repeats, and `IndirectDoubtTest` holds that a dismissal releases those |
| Let no dismissal release anything | The manual promises it for a source that died with nothing unsent |

The chosen fix changes only what happens at the dismissal, so it needs no level.

**Test.** `DismissalsReachTest.norDoesALateMatch`, alone and among 40 other gaps. Both failed without the fix. With no late match the violation is still released.

**Cost.** In a rule with look-ups, a true failure stays a suspect after a `late` gap is dismissed. With over 32 closed gaps, so does one under the oldest of them.

**Left.** `malformed`, `future` and `vanished` gaps still release on the operator's word, which may be right: a refused record need not have been an event. Until both twins run 0.4.0, the older may release the violation.
