# L5: editing a rule's message killed both twins

State: fixed

**Found by** a model's review of the engine, and by its seeded search for crashes near edits. Reproduced on three real nodes.

**How it showed.** A message of a sliding window gained or lost a field. An event that failed within about 5 ms of the edit threw
`ArrayIndexOutOfBoundsException` in both twins, and again at each restart. Two milder forms: a failure just before a change was a
violation in a copy that had not heard of the change and a suspect in one that had, and a message showed `?` for a field that a later
edit removed.

**Cause.** An edit is spliced into the rule's lines as a condition on `time`. The race judge tries a step with `time` moved by its
error, which moved that condition too, and so ran the other text's message on an event that lacked its field. The `?` came from
asking the newest declaration whether a line reads fields.

**Fix.** The splice is an expression of its own, `Expr.InForce`. `Frame.stepShifted` moves `time` and leaves the choice of text at the
stamped time. A line reads fields if its text does. A cluster that died of this starts again.

Compiling the missing field as an empty string also stops the crash, but leaves the twins' disagreement, so it was not used.

**Tests.** `EditsInRacesTest`, and `EditsUnderGapsTest.aMessageKeepsItsValuesThoughALaterEditRemovesTheField`.

**Cost.** None.
