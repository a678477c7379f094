# N4121: `check` refuses a trace whose first line is `null`

State: open

**Found by** a tester, which is a model, with `finds/promises/small_wrongs.py tombstone`. Its control passed.
**Plain use.** It showed in 3 of 3 runs. An export of Kafka that starts with a tombstone is taken for a table, and `check` exits with 2 (P244).

**Cause,** from reading the code. `traces.Pieces` takes a file for JSON only if it starts with `{` or `[`.

**Proposed fix, not tried.** Look past lines that are only `null`.

**Test.** The script, which `finds/open.txt` lists.
