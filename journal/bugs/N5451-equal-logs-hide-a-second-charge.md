# N5451: a second, equal OTLP log was dropped as a repeat

State: fixed

**Found by** a tester, which is a model, among the fixes for 0.4.0. No release had it in this form.

**How it showed.** An application with a clock in whole seconds charged an order twice within one. The two lines came in two requests, and the second got 200 and vanished. 0.3.0 reported the violation.

**Cause.** [N5150](N5150-otlp-repeat-by-content.md)'s fix ignored the time of observation, since a line that is read again gets a new one. So does a second line.

**Fix.** That time is part of the ID's detail. A retry keeps it and is dropped. An equal log with another is a gap, and the answer says so.

**Test.** `RepeatedRecordsTest.soIsOneThatWasObservedAtAnotherTime`. `aLogIsKnownByWhatItsApplicationWrote` had demanded the silent drop, and now repeats a log with its observed time. The tester's script passes, and so does that of a rotated file.

**Cost.** A file that is read again makes gaps. `log.record.uid` avoids them, and lets both charges count.

**Left.** Nothing.
