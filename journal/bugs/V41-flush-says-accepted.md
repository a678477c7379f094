# V41: `flush` and `close` said `ACCEPTED` of events that are gaps

State: fixed

**Found by** models testing the emitters, and checking clients' records, on real processes.

| Before the flush | Cause | Fix | Test |
|---|---|---|---|
| An `UNDECLARED` or `CLOSED` event | Only its second source counted it | The emitter counts them, and a flush waits for their sources | `StrayEventsTest` |
| Another thread flushed first | The news of a gap was given once | It is given once to each thread | `StrayEventsTest` |
| The application lacks a field that a rule reads | Only the feed found out, after the acknowledgement | The lane compares declarations with the rules, and sends `Refused` for such events. It logs them as before | `MissingFieldTest` |

A flush of a source that the cluster had rejected also said `ACCEPTED`, and now says `WITH_GAPS`.

**Cost.** No format changes. Released emitters log that notice.

**Left.** The notice is not in the lane's log, so a connection that breaks just before it loses it, and `stats()` counts those events as accepted. A value that fails only by its size, such as a text too long for a key, is still found by the feed alone.
