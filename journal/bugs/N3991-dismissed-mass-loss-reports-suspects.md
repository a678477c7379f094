# N3991: dismissing the mass loss of a source that was cut off reports its suspects as violations

State: open

**Found by** a tester, which is a model, with `finds/dismissals/dismissed_overflow_gives_false_violations.py`. An emitter is cut
off for longer than the source wait, and overflows. `gaps dismiss` of its mass loss made false violations of 20 suspects in 20,
with a Java emitter and over HTTP. The control, where the emitter returns within the wait, passes.

**Cause**, from reading. `Judge.carryOut` asks `heldEvents` only when a violation is first held back, and only the silence is
known then. The mass loss keeps the violation in `HeldBack`, and `release` reports it at the dismissal.

**Fix.** Not tried. When a gap that `heldEvents` accepts is opened, discard the held violations that it may have prevented.

**Test.** The script, in `finds/open.txt`.

**Left.** All of it. Also, not shown: `carryOut` asks only of the first four blamed gaps, and `Timeline.mergeOldest` can replace
the reason `OVERFLOW` by another.
