# N3991: dismissing the mass loss of a source that was cut off reports its suspects as violations

State: partly fixed

**Found by** a tester, which is a model, with `finds/dismissals/dismissed_overflow_gives_false_violations.py`. An emitter is cut
off for longer than the source wait, and overflows. `gaps dismiss` of its mass loss made false violations of 20 suspects in 20,
with a Java emitter and over HTTP. The control, where the emitter returns within the wait, passes.

**Cause.** `Judge.carryOut` asks `heldEvents` only when a violation is first held back, and only the silence is
known then. The mass loss keeps the violation in `HeldBack`, and `release` reports it at the dismissal.

**Fix.** At level 2, opening a gap that `heldEvents` accepts discards the held violations that it may have prevented
(`HeldBack.forgetUnder`). Their suspects stay.

**Test.** `IndirectDoubtTest.aSilenceThatEndsInMassLossReleasesNothingWhenDismissed` failed before the fix.
The script and its control pass with a Java emitter. Its `http` case gave no result in two runs: the script stops when a rule's
status has no `lag_ms`. That was not traced, nor tried without the fix.

**Cost.** A suspect that was a true failure stays a suspect after the dismissal.

**Left.** From reading, with no test and no fix tried: `carryOut` asks only of the first four blamed gaps, and `Timeline.mergeOldest` can replace
the reason `OVERFLOW` by another.
