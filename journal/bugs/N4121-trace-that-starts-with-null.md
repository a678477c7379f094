# N4121: `check` refuses a trace whose first line is `null`

State: fixed

**Found by** a tester, which is a model, with `finds/promises/small_wrongs.py tombstone`. Its control passed.
**Plain use.** It showed in 3 of 3 runs. An export of Kafka that starts with a tombstone is taken for a table, and `check` exits with 2 (P244).

**Cause,** from reading the code. `traces.Pieces` took a file for JSON only if it started with `{` or `[`.

**Fix.** A first line that is only `null` also means JSON lines. The scanner already skips such lines.

**Test.** `ForeignFeedsTest.aFileMayStartWithTombstones`, which failed without the fix. The script and its control pass,
as do the 49 checks of `finds/promises/files.py`.

**Cost.** A table whose only column is named `null` is taken for JSON.
