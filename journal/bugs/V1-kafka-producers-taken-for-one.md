# V1: two Kafka producers in one partition were taken for one source

State: fixed

**Found by** a model, in a review of the feeds that it then reproduced on a real broker.

**How it showed.** 81 of 200 right cases were violations. So were 700 of 1,200 races in a backlog with over 1,000 named sources.

**Cause.** Records without a `source` shared an incarnation as long as their times agreed with the partition's order, and events of one incarnation never race. Names past the 1,000th of a batch were dropped.

**Fix.** An incarnation of a reserved form (`Sources.unordered`) proves no order, and passes on no tag. Such records are sorted by time and get it. That needed no new flag in batches, rows or snapshots.
A batch may have any number of names, which cost nothing since L6. `--one-producer` says that a partition's order is true.

**Tests.** `RacesTest`, `OwnTimesTest`. Both cases pass on a real broker.

**Cost.** A topic with one producer and no `source` gets suspects for events within 100 ms of each other, until it is given the option. One random incarnation in four billion has the reserved form, and only gets more suspects.
