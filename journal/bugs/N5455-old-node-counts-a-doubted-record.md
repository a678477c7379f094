# N5455: a node of 0.3.0 counts a record that `kafka` has marked as doubted

State: fixed

**Found by** a tester, which is a model, that tried the fix of [N5450](N5450-doubted-record-is-an-event.md) beside nodes of 0.3.0.

**How it showed.** Three nodes ran 0.3.0, and `kafka --id-column` ran 0.4.0. One approved payout was replayed from beyond `--id-window`. Under `per all` it broke
`at most once`, and was blamed for having no approver. That was one run of one. With a key in the event, which no rule used, it was a gap.

**Cause.** By reading: `PartitionIds.doubt` cuts the record down to its type and time, and adds the member `@doubted`. An old node ignores that member. If the event has no required field, the rest is a whole event.
A `kafka` of 0.3.0 would have counted the repeat too, but with its fields.

**Fix.** The record is wrapped in that member. It then has no type for an old node, which makes it a gap for all its partition's types.

**Test.** `DoubtedRecordTest` has the form, but no test of the suite gives it to an old node. The tester's case with real nodes of 0.3.0 now gives only gaps.

**Left.** Nothing.
