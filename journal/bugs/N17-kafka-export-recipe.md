# N17: the recipe for judging old Kafka records hid violations

State: fixed

**Found by** a model, who followed the page on real processes.

**How it showed.** `check` found 2 of 8 violations in an export of four partitions.

**Cause.** An export is read partition by partition, so one source's lines are not in its order, and `check` lifted them.

**Fix.** The recipe names a source column that no record has, so that every line is placed by its time.

**Test.** `KafkaExportTest` runs the command as the page gives it.

`check` only notes that it has moved events. A source's lines are in its order by definition, so it cannot refuse them.
