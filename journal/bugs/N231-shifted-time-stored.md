# N231: a line that only an error in the time allowed stored a time that was off by twice as much

State: fixed

**Found by** a model, with a seeded search of true times.

**How it showed.** Three events, each about 4 s after the last and with bounds of 50 ms, passed two guards on the time since the one before. With some true times nothing failed, yet a later timeout was a violation.

**Cause.** A guard on `time` is also tried with the clock shifted by the errors of both the event and the stored time. The line that this chose stored the shifted time. The next guard allowed for only one error in that, and so missed the orders near the stamp.
In that seed the timeouts had been suspects by chance, until [N130](N130-proofs-through-readers.md)'s fix gave them their true bounds.

**Fix.** The shift only chooses the line. Its assignments and its deadline use the stamp.

**Test.** `GuardsOnTheTimeTest`. **Cost.** None.
