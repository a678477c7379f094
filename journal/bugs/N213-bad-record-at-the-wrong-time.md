# N213: a bad Kafka record's gap was put at its Kafka timestamp

State: fixed

**Found by** a model that tested the connectors on real brokers.

**How it showed.** Records had a right `time` and Kafka timestamps that were 10 s older, as when a stream job gives an output its input's timestamp. One capture had a damaged tag. Its gap lay at the timestamp, so its hold's timeout was a violation.

**Cause.** Whenever a record's keys could not be saved, its own time was thrown away too. Nothing else asks a timestamp to be near the event's time.

**Fix.** The gap is at the record's own time, if that can be read. Otherwise the timestamp is a guess. If the partition has already promised past it, or it is still to come, the time from the last promise until now is a gap as well.

**Tests.** `RelayedEventsTest.aBadRecordIsAGapAtItsOwnTimeIfThatCanBeRead` and `OwnTimesTest.anUnreadRecordWhoseTimestampCannotBeRightIsAGapSinceTheLastPromise`.

**Limit.** A record with no readable time is believed to be at a timestamp that could be right, as a good record without a time is.

**Cost.** Such a record that truly is late makes a second gap.
