# N4180: One precise change on a whole second hides later failures

State: partly fixed

**Found by** a tester, which is a model, with `finds/connectors/whole_second_hides_later_failures.py`. The fix of
[N3977](N3977-bound-of-one-second-is-a-gap.md) caused it. A deadline that was missed by 0.3 s gave no verdict, or a batch was a `clock` gap.

**Cause.** MySQL 8 gives milliseconds, so one change in 1,000 looks cut to its second. It was moved half a second on, and lifted its source's next changes.

**Fix.** A connector that has given a fraction is taken to be precise, until it gives two different whole seconds in a row. Its heartbeats count, and
so do the records that are read again for their IDs. Snapshots do not, since they have the connector's clock.

**Test.** `PartitionTest.oneWholeSecondAmongFractionsIsExact`, which failed without the fix. Both cases of the script pass, and the control of `missed`.

**Cost.** Nothing tells whether the very first change that a command sees is precise. If it is on a whole second, it is moved.
