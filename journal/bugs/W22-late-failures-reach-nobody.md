# W22: a late event that broke a rule reached no destination

State: fixed

**Found by** a model that reviewed the known issues. It is the harm that [V18](V18-a-dropped-event-that-fails.md), [N212](N212-newcomer-of-another-type-is-late.md),
[N250](N250-newcomer-late-after-a-guess.md) and [N345](N345-paused-emit-late-under-a-new-agent.md) had in common.

**How it showed.** A door was locked, opened and unlocked, and the `open` came late from a new source. The door got a plain `inconclusive`, which no default destination takes.
So did a late `hold` whose deadline was missed, a late `close` that accepted holds followed, and a late event whose `fail` has an `if`.

**Cause.** A late event was a suspect only where it was *known* to have failed. `Hindsight` tried to know: it read what a row remembers, and noted the instances that ended in the first
5 minutes of a silence. Whatever it had forgotten counted as innocent.

**Fix.** What is forgotten now counts against the event. `LateSuspects` reads only the rule's text: an event is a suspect if one of its lines fails or changes an instance. That covers its own step, a deadline that it
started, and a later event that it made fail. A text that was replaced and has stopped reports it too. `Hindsight`, its map and its watch on ending rows are deleted.

| Option | Outcome |
|---|---|
| Remember ends at all times | Built earlier. It took 684 MB on a healthy cluster: [N284](N284-recent-ends-fill-the-memory.md) |
| A suspect only for types that have a `fail` line or start a failing timer | Not built. It misses the late `close`, and the late `logout` before an accepted `act` |
| Every late event of the rule's types | Sound. But a source that returns with a backlog of answers under `ask followed by answer` would double the suspects that its silence has already given |
| That, less an event that can only end an instance, in a rule of two states where having no instance fails nothing | Chosen |

The first guess was that any event which only ends an instance is harmless. It is not: after a `release`, a second `hold` for less makes an accepted capture too large. Hence the conditions on variables, timers and the first state.

A suspect keeps the ID that the plain notice had. So a replay after the upgrade finds the stored verdict, and adds nothing.

**Tests.** `LateFailuresTest`. `GapsPropertyTest.aSliceThatFailsWithItsLateEventsHasAViolationOrASuspect` plays random rules with the late events in their true places, and demands a violation or a suspect for each slice that fails.

**Cost.** Innocent late events are suspects too, which [N61](N61-late-event-judged-by-the-present.md) had ended. The message names a possible failure, which may not be the true one. A lane logs the keys of about 1,000 late events a second,
which bounds the suspects, and the rest is a mass loss, which destinations also hear of.

**Later.** The exception left a hole where a newcomer's event withdraws a violation: [N683](N683-late-end-puts-off-a-timeout.md).
