# N4180: One precise change on a whole second hides later failures

State: fixed

**Found by** a tester, which is a model, with `finds/connectors/whole_second_hides_later_failures.py`. The fix of
[N3977](N3977-bound-of-one-second-is-a-gap.md) caused it. A deadline that was missed by 0.3 s gave no verdict, or a batch was a `clock` gap.

**Cause.** Precision was guessed from the times. MySQL 8 gives milliseconds, so one change in 1,000 looks cut to its second. It was moved half a second on, and lifted its source's next changes.

The first fix guessed better: a connector that had given a fraction was precise, until it gave two whole seconds in a row. That still moved a
command's very first change, left the first whole second after a fraction too narrow, and depended on what each command had happened to read.
`check` and `send` had a second guesser, for [N4182](N4182-files-take-whole-seconds-for-exact.md).

**Fix.** Both guessers are gone. `kafka` and `otlp` take `--whole-seconds`, for any records. A database that may give only seconds is refused unless
that or `--assume exact-times` is given, whatever its times look like. See [the decision](../debezium.md#what-a-log-cannot-show).

**Test.** `PartitionTest.precisionIsWhatWasStatedWhateverTheTimesLookLike`, whose first change is on a whole second, `RowChangeTest` and `ReceiverLogTest`.

**Cost.** Commands for MySQL, MariaDB, Vitess, MongoDB, Oracle and Informix need one more option. `--time-unit s` no longer says that seconds are exact.
