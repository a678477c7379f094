# N6054: a zero date of MySQL reads as its column's default

State: fixed

**Found by** a tester, which is a model, on real processes, from what [N5453](N5453-unsent-columns-read-as-absent.md) had left. The other 22 columns of that run read rightly, or were gaps.

**How it showed.** `0000-00-00` in a `date not null default '2020-01-01'` read as that default, and a `year` of 0 read as 1900. Rules that tested them gave false violations.

**Cause.** Debezium sends those values. `ColumnType` doubts only null and the start of 1970.

**Fix.** A date that equals its column's default is unknown, unless `--assume no-zero-dates` is given. A `year` of 1900, which MySQL cannot hold, reads as 0.

**Test.** `RowChangeTest.soIsADatesDefaultAndAYearOfZeroIsZero`.

**Without types.** Such a format shows neither defaults nor years, so any value may be one of these. Its changes are refused without `--assume no-zero-dates`, which covers years too.
`RowChangeTest.withoutTypesMySqlNeedsTheWordThatNoDateIsZero` failed before.
