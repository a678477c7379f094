# N8612: the events that one record wraps were judged in their array's order

State: fixed

**Found by** a tester, which is a model, on real processes. It came from the fix of [N7705](N7705-a-record-races-with-its-items.md), and was in no release.

**How it showed.** With `kafka --events-in`, a record had a capture before its hold, which was 400 ms earlier. Five keys of five were false violations.

**Cause.** The lane took all lines with one record's number for one object's items, and gave them one ordered source. Wrapped events share that number too, but each has its own time, and no order.

**Fix.** A lane orders only lines that their node has marked as one object's. The mark is a shared trace offset, negative if there is no trace, because a line travels by position and has no other room. Release 0.4.0 reads any negative one as none.
A line with no mark, as from a node of 0.4.0, races as it did there.

**Not used.** Splitting a record where its times differ. CloudTrail's times are whole seconds, so its events would still be put in order.

**Test.** `RelayedLogsTest.theObjectsThatOneRecordWrapsAreNotPutInItsOrder` and `RelayedEventsTest.onlyTheItemsOfOneOfThemAreMarkedAsInOrder`.
