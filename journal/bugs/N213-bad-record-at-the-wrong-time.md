# N213: a bad Kafka record's gap was put at its Kafka timestamp

State: fixed

**Found by** a model that tested the connectors on real brokers.

**How it showed.** Records had a right `time` and Kafka timestamps that were 10 s older, as when a stream job gives an output its input's timestamp. One capture had a damaged tag. Its gap lay at the timestamp, so its hold's timeout was a violation.

**Cause.** Whenever a record's keys could not be saved, its own time was thrown away too. Nothing else asks a timestamp to be near the event's time.

**Fix.** The gap is at the record's own time, if that can be read. Otherwise the timestamp is a guess. The time from the last promise until now is then a gap as well, unless the good records of its batch all happened at their timestamps, and the lane finds that this one could have too.
I first trusted any timestamp that could be right, and a reviewing model objected. To trust none would make one bad record blind a whole backlog.

**Tests.** `RelayedEventsTest.aBadRecordIsAGapAtItsOwnTimeIfThatCanBeRead` and `OwnTimesTest.anUnreadRecordWhoseTimestampCannotBeRightIsAGapSinceTheLastPromise`.

**Cost.** A bad record with no readable time often makes two gaps, which overlap.
