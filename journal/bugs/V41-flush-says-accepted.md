# V41: `flush` and `close` said `ACCEPTED` of events that are gaps

State: fixed

**Found by** models testing the emitters, and checking clients' records, on real processes.

| Before the flush | Cause | Fix | Test |
|---|---|---|---|
| An `UNDECLARED` or `CLOSED` event | Only its second source counted it | The emitter counts them, and a flush waits for their sources | `StrayEventsTest` |
| Another thread flushed first | The news of a gap was given once | It is given once to each thread | `StrayEventsTest` |
| The application lacks a field that a rule reads | Only the feed found out, after the acknowledgement | The lane tries the feed's conversion on such events, and counts them as refused. It logs them as before | `MissingFieldTest` |
| The connection broke just before that notice | The first fix only sent a `Refused`, and `stats()` counted the events as accepted | The count is in the lane's log, and so in every `Ack` and `Welcome`. The emitter's own count of notices is gone | `MissingFieldTest` |
| A value fails only by its size, such as a text too long for a key | The first fix compared only declarations | The conversion sees the values | `MissingFieldTest` |

A flush of a source that the cluster had rejected also said `ACCEPTED`, and now says `WITH_GAPS`.

**Cost.** No format changes, and released emitters get the true count too. Events whose fields have other types than the rules' are converted twice, by the lane and the feed. Others cost one test for null.

Logging them as refused events was not built: a rule's old text may still be able to read an event that the new one cannot.

**A change of rules** was listed as a case that remained, since the lane goes by the rules that it has when it takes the event. That had been inferred, and is wrong.
A change takes effect after every lane's marker, and a marker is no earlier than any event that its lane has taken (`ChangeMarks.mark`). So the new rules never see an event from before the marker.
From the marker on, the lane knows the pending rules, and counts what they may not read.

`MissingFieldTest.soDoesEveryEventThatANewRuleCannotReadWhileItIsApplied` flushes all through a change, also with events 900 ms ahead. It passed with no change to the code.
