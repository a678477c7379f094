# N4085: a look-up at the edge of a gap stays a suspect though the gap held nothing

State: open

**Found by** seeds 8000001103 and 8000001434 of the simulator, once its oracle [demanded violations of such rules again](../checks-restored.md).

**How it shows.** A failure is certain, and its source's gap is dismissed or proves empty. It stays a `look-up:` suspect. No verdict is false, and none is missing.

**Cause,** inferred from the verdicts. In the first seed the event is 7 ms before a gap's start. Doubt that reaches a match through an error bound is filed under `unsure`, as a race is, and not under the gap. So the gap's end does not release it.
The second has the same reason, and was not traced. No fix was tried.

**Test.** Both seeds are in `seeds.csv`, where they are expected to give this message.
