# N2311: a second `emit()` of one `Event` is lost with no gap

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/emitters/second_emit_of_an_event_is_no_gap.py`. This is its account. No fix has been merged.

`second_emit_of_an_event_is_no_gap.py`. **False alert. A mistake that only the Javadoc warns of.** Runs: 3 of 3.

It returns `CLOSED` on an open emitter. Nothing is logged or counted, and `flush` says `ACCEPTED`.

**Cause, read.** `Event.finish` has forgotten its recorder. `emitter.event(null)` is no gap either (`Recorder.recordElsewhere`).

**Fix.** Keep the recorder beside an "in use" flag, and report a drop without keys.
