# N200: one late event hung both twins for good

State: fixed

**Found by** a model that fuzzed real processes. It came with the fix of [V4](V4-races-at-the-edges-of-gaps.md), and was never released.

**How it showed.** A source with an error bound stalled for longer than the cluster waits, and returned. A shard's thread then spun on both twins, again after a restart, and every lane answered 429.

**Cause.** A case keeps a hidden world whose deadline passed within the bounds of an event, since the event may have come first. A late event made that world plain. The case was then due in the past,
where nothing fires, and its review put it back with the same time.

**Fix.** A case's next stop is never before the time that it has reached, so an overdue timer fires at once. Every other time at which a review puts a case back was already later than the review.

**Test.** `GapsInRacesTest.aLateEventMayComeWithinTheBoundsOfADeadlineThatOnlyItsGapStarted`, which hangs without the fix.

**Cost.** None.
