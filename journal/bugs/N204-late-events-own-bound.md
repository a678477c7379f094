# N204: a late event's own error bound was forgotten, so a later violation was false

State: fixed

**Found by** a model that fuzzed real processes. baf7057 has it too.

**How it showed.** A late `unlock` had a bound of 800 ms. A `lock` that was stamped 500 ms after it ended the doubt, and a later `open` was a violation.

**Cause.** Later events were compared with the late one's stamp and 50 ms. Exact events were not compared at all, nor were dropped ones, and of one source's late events in one second only the first counted.

**Fix.** A case keeps the time by which its late events had truly happened. No event that may be earlier than that settles anything. A silent source's gap stands for its late event only if that had happened by the gap's end.

**Test.** `LateEventsInRacesTest.aLaterEventWithinItsBoundSettlesNothing`, which fails without the fix.

**Cost.** Eight bytes in a case.
