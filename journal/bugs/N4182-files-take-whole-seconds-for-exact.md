# N4182: A file's changes in whole seconds are taken for exact

State: fixed

**Found by** a tester, which is a model, with `finds/connectors/files_take_whole_seconds_for_exact.py send`. MariaDB's hold at 0.95 s was captured
at 2.05 s, and broke a rule that allows 1.5 s.

**Cause.** `check` and `send` take a file's times as written. Only `kafka` gives such a change a bound.

**Fix.** Both commands refuse the file, before any verdict is given or any event is sent, and say what to do. `WholeSecondChanges` looks for a
connector, of a database that may give only seconds, that has no fraction in the whole file, or two different whole seconds in a row. A time from
a row's column is left alone. With `--time-unit s` the user says that the seconds are exact.

Giving a recording a bound would judge such a file as `kafka` does, but changes the checker and the player, and was not tried. A new option would
have added a member to `TraceOptions`, which the feeds and the server share. `--time-unit` had no effect on a change's own time.

**Test.** In `RowChangeTest`, `aFileInWholeSecondsIsRefused` and `wholeSecondsAreExactIfAnOptionSaysSo` failed before the fix.
`aPreciseTimeMayFallOnAWholeSecond` shows that precise files still give their violations. The script now accepts a refusal, if it names the cause,
leaves no verdict, and gives advice that finds the planted violation. So changed, `send` and `check` failed before the fix and pass after it. Their
controls, which may not be refused, pass.

**Cost.** A precise file from such a database is refused too, if by chance it looks the same. `--time-unit s` reads it rightly.

**Left.** `--time-unit s` gives the old verdicts, and so blames the script's hold, whose rule does not leave the 1 s of slack that the message asks for.

**Since then** the fix of [N4180](N4180-whole-second-hides-later-failures.md) has replaced `WholeSecondChanges`, its tests and `--time-unit s`. Such a
database's file is refused, whatever its times look like, unless `--assume exact-times` is given.
