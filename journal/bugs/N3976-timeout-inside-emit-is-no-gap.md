# N3976: A `TimeoutError` inside Python's `emit` is a drop with no gap

State: open

**Found by** a tester, which is a model, with `finds/connectors/timeout_inside_emit_is_no_gap.py`. Its control passed.
**A signal handler that raises within those microseconds.** It failed in 2 of 2.

**Cause,** from reading the code. `TimeoutError` is an `OSError`. `emit` swallows it and calls `drop_without_spool`, and only a new spool tells of that. The old one is intact,
so the violation stands while the process runs. A first draft, which called `close()` and exited, had it withdrawn.

**Proposed fix, not tried.** Tell an intact spool of the drop, and let an exception through that has no `errno`. `_describe` swallows the application's exceptions too.

**Test.** The script, which `finds/open.txt` lists.
