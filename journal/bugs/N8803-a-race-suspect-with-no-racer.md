# N8803: a line that a step never reached made it a `race:` suspect

State: fixed

**Found by** the simulator, in seed 15300000053 at `49ba18f2`, and traced by a model. The seed has another history now, so that commit was built again.

**How it showed.** A rule failed on `if v >= 0`, and its next line read a window whose sum was past 2^63. While that lasted, each failure was a `race:` suspect, though the rule had one source.

**Cause.** `Margins` works out what a refused sum would have added, by taking its lines without their thresholds. That reached the window and overflowed, and any overflow there was put down to another order.

**Fix.** The failure stands if no event at all is unordered with it, and no earlier race has left the totals unsure. Then there is no other order. That depends only on the slice, as the rest of the ruling does.

**Wrong guess.** That the window's ranges made the doubt. They would have said `window:`.

**Test.** The first case of `IndirectDoubtTest.aLineThatWouldOverflowCountsOnlyIfARaceCouldLeadToIt` failed before. The second keeps the suspects where there is a racer.

**Cost.** None outside an overflow. During an upgrade, a twin of 0.4.0 may still publish the suspect, under its own ID.
