# V4: races left out dropped events, late events and the edges of gaps

State: partly fixed

**Found by** models, with the simulator's seeds and by trying the documented limits.

**How it showed.** False violations. An `open` at 5.0 s ± 0.4 was a violation though a gap that could hold `unlock` began at 5.1 s. So was one
that raced with a dropped `unlock` stamped just after it, or with the `lock` that ended a gap's doubt.

**Cause.** Doubt took each step at its stamp, and the search for races followed only the rows. Neither knew of the other.

**Fix.**

- A failing step looks ahead in the ledger for gaps that start within its bound (`Edges`). They hold it back, so it follows if they prove empty.
- The replay of a failure widens each gap by the worst bound that the row remembers (`Timeline.widened`).
- A failing event that has a racer is held back by any gap that still bears on its binding.
- A case that dropped events have made stray from the rows is kept until nothing can race with its last such step (`Straying`).
- A merge of shards that were cut inside a key keeps both sides' lists of the held-back failures that race. One list replaced the other, so a gap that proved empty released false violations. A tester found this by reading.
- An observer is tried before a deadline by the race judge of V2.

**Tests.** `GapsInRacesTest`, and `GapsInRacesPropertyTest`, which loses events from stamped traces. `alsoIfThatRaceWasBeforeTheFailure` is the known bug.

**Cost.** More suspects where a failure lies within a bound of a gap. A stored case has an optional field at its end, so old snapshots are read.

**Left.** A gap and a race between two earlier steps are still weighed alone. A stored case does not try a gap's events before an earlier step
that did not fail. Both are in `docs/semantics.md`.
