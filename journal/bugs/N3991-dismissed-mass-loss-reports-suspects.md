# N3991: dismissing the mass loss of a source that was cut off reports its suspects as violations

State: fixed

**Found by** a tester, which is a model, with `finds/dismissals/dismissed_overflow_gives_false_violations.py`. An emitter is cut
off for longer than the source wait, and overflows. `gaps dismiss` of its mass loss made false violations of 20 suspects in 20,
with a Java emitter and over HTTP. The control, where the emitter returns within the wait, passes.

**Cause.** `Judge.carryOut` asks whether a gap is a known loss only when a violation is first held back, and only the silence is
known then. The mass loss keeps the violation in `HeldBack`, and `release` reports it at the dismissal. Reading found two more ways, which tests confirmed.
`carryOut` asks only of the four gaps that it names. And `Timeline.mergeOldest` could replace the reason `OVERFLOW` or `SAMPLED` by another.

**Fix.** At level 2, a dismissal that ends a known loss first discards the held violations that the loss may have prevented
(`HeldBack.forgetUnder`). Their suspects stay. Known losses are joined only with their own kind. A gap that was joined below level 2 counts as a known loss, since its parts' reasons are gone.

**Tried first.** Discarding them when the loss was announced. That missed the violations which were held afterwards, and took a pass over the pile for each piece of a loss.

**Test.** `IndirectDoubtTest.aSilenceThatEndsInMassLossReleasesNothingWhenDismissed`, `DismissalsReachTest.aKnownLossThatNoSuspectNamesReleasesNothing` (its `SAMPLED` case) and
`norDoesOneThatIsAmongTheOldestOfManyGaps` failed before their fixes. The script and its control pass, with a Java emitter and over HTTP.

The script had stopped twice with a `KeyError`. A status leaves out a rule's `lag_ms` while its shards are too busy to answer, and says so with `partial`. The script now waits on, within the same 60 s.

**Cost.** A suspect that was a true failure stays a suspect after the dismissal.
