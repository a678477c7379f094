# N4182: A file's changes in whole seconds are taken for exact

State: open

**Found by** a tester, which is a model, with `finds/connectors/files_take_whole_seconds_for_exact.py send`. MariaDB's hold at 0.95 s was captured
at 2.05 s, and broke a rule that allows 1.5 s.

**Cause.** `check` and `send` take a file's times as written. Only `kafka` gives such a change a bound.

**Proposed fix, not tried.** Give a recording a bound, or have both commands refuse such a file unless an option says that its times are exact.

**Test.** The script, which `finds/open.txt` lists.
