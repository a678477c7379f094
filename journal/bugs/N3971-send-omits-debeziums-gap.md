# N3971: `send --debezium` leaves out the gap of a snapshot

State: fixed

**Found by** a tester, which is a model, with `finds/connectors/send_omits_debeziums_gap.py`. Its control passed.
**No fault.** It failed in 2 of 2. `check` gives a suspect, and the cluster a violation.

**Cause,** from reading the code. Only `TraceCheck` reads `TraceSummary.missed()`. A change that may be a repeat is dropped with no gap in the same way.

**Fix.** `send` refuses such a file before it sends anything, and points to `check`. Sending the stretches would need a new
mechanism in playback.

**Test.** `SendTest.changesWithAGapAreRefusedBeforeAnyIsSent`, which failed without the fix. The script as first written took any
refusal for an error. It now accepts this one, if no verdict follows. It and its control pass.

**Cost.** Such a file cannot be played. One whose only snapshot is earlier than its first change still can.
