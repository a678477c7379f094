# N2314: after a reboot, the gap for a Java source that was never heard misses its events

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/emitters/reboot_gap_misses_unheard_java_events.py`. This is its account. No fix has been merged.

`reboot_gap_misses_unheard_java_events.py`. **False alert, never withdrawn. Rare combination:** a spool on disk, a start during a cut, and a reboot.
Runs: 3 of 3.

The adopter reports a `died` gap of under a second, at the time of adoption. The same story in Python gets a gap from the source's start, which withdraws the violations.

**Cause, read.** `Sender.open` records a start only if the cluster's time is known. `Spool.discardRecords` then leaves an earliest time of 0, which `SourceRegistry.bringsNothingOld`
takes for a source with no past. A damaged spool goes the same way.

**Fix.** Record the start by the wall clock until the cluster answers, as `ClientFolder.startedNs` does.
