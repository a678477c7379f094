# N8954: a racer that was stamped after a change of rules could not spare a failure before it

State: fixed

**Found by** a model tester, on real processes. It takes only an edit or a removal under traffic.

**How it showed.** Under `ship only after pay`, a `ship` was stamped 10 ms before the change and its `pay` 10 ms after it, with bounds of 50 ms. That was a violation. Half a second earlier the pair gave a suspect.

**Cause.** In every order an event acted as its stamp's side of the change has it. After an edit the old text starts no instance, and after a removal it is not even sent the event.

**Fix.** An event that may have come before the change, or before a step that is stamped before it, now has both outcomes in a replay. For a second after a rule has stopped, and their own bounds more, events are still sent to it. Only replays, windows and look-ups see those.

| Option | Why not |
|---|---|
| Both outcomes only if the event's own bound reaches the change | Built first. The tester's fuzzer still found 4 false rules of 100: a vague event before the change may truly follow an exact one after it |
| A suspect for each failure whose bound reaches a removal | It needs no routing, but doubts failures that have no racer, and misses a racer with a wider bound |

**Tests.** Five cases of `EditsInRacesTest` failed before. The fuzzer, with 500 keys and 100 random rules at the instant of an edit, went from 8 rules with false violations to none.

**Left.** A removed rule waits for a silent source only up to its removal. If a source falls silent within a bound after that, its racer comes too late, and the failure is a violation.
