# N3971: `send --debezium` leaves out the gap of a snapshot

State: open

**Found by** a tester, which is a model, with `finds/connectors/send_omits_debeziums_gap.py`. Its control passed.
**No fault.** It failed in 2 of 2. `check` gives a suspect, and the cluster a violation.

**Cause,** from reading the code. Only `TraceCheck` reads `TraceSummary.missed()`. A change that may be a repeat is dropped with no gap in the same way.

**Proposed fix, not tried.** Have `RecordingPlayer` send those stretches, or refuse such a file.

**Test.** The script, which `finds/open.txt` lists.
