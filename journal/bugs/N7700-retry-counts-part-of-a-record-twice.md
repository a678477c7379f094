# N7700: an OpenTelemetry retry counted part of a record twice

State: fixed

**Found by** a tester, which is a model, on real processes.

**How it showed.** Two logs of one millisecond were each several events, by `each`, and had one of them in common. Their request was sent again, and the second order's charge broke `at most once`.

**Cause.** A record has one ID but may be many events. The lane doubted single events and wrote the others. Lane and receiver then both forgot the ID of any record with a refused event,
so that its retry would not pass for accepted. The same held for a record that was late for one type only, or of which `--types` lacked one type.

**Fix.** The lane doubts whole records, and keeps an ID once any of its events is written. The receiver forgets no ID. It notes which were rejected, and rejects their repeats without relaying them,
since the first one's gap is in the log. Equal logs with no time at all had relied on the forgetting, so each now differs by its arrival.

| Not used | Why |
|---|---|
| The receipt says which rejected records counted in part | A new format, for the sake of retries that the protocol forbids after a rejection |
| The repeat is relayed as a gap | That is a gap for its whole type, where the first was only for its keys |

**Test.** `RelayedLogsTest.aRecordIsInDoubtAsAWholeIfOneOfItsEventsReadsLikeAnothers` and `RepeatedRecordsTest.aRejectedRecordIsRejectedAgainWithoutBeingRelayed`. Both failed before.

**Cost.** A rejected record no longer counts if it is sent again after its cause is gone. It stays a gap.
