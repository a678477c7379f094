# N5455: a node of 0.3.0 counts a record that `kafka` has marked as doubted

State: open

**Found by** a tester, which is a model, that tried the fix of [N5450](N5450-doubted-record-is-an-event.md) beside nodes of 0.3.0.

**How it showed.** Three nodes ran 0.3.0, and `kafka --id-column` ran 0.4.0. One approved payout was replayed from beyond `--id-window`. Under `per all` it broke
`at most once`, and was blamed for having no approver. That was one run of one. With a key in the event, which no rule used, it was a gap.

**Cause.** By reading: `PartitionIds.doubt` cuts the record down to its type and time, and adds the member `@doubted`. An old node ignores that member. If the event has no required field, the rest is a whole event.
A `kafka` of 0.3.0 would have counted the repeat too, but with its fields.

**Fix.** None yet. While a node may be old, the command could send an empty record, which every release makes a gap of.

**Test.** None in the suite.

**Left.** All of it. Upgrade every node before `kafka`.
