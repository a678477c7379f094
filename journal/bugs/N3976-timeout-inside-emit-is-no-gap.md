# N3976: A `TimeoutError` inside Python's `emit` is a drop with no gap

State: fixed

**Found by** a tester, which is a model, with `finds/connectors/timeout_inside_emit_is_no_gap.py`. Its control passed.
**A signal handler that raises within those microseconds.** It failed in 2 of 2.

**Cause,** from reading the code. `TimeoutError` is an `OSError`. `emit` swallows it and calls `drop_without_spool`, and only a new spool tells of that. The old one is intact,
so the violation stands while the process runs. A first draft, which called `close()` and exited, had it withdrawn.

**Fix.** Each `emit` ends by telling its spool, if that is intact, of drops that are still untold. The same mistake had two more forms: a handler's own `emit` that could make no spool,
and a stack that overflows inside Node's `emit`. Go drops without a spool only when it has none, and Java's overflows were gaps already.

With that alone the script passed, but each timeout was a suspect, and the application never saw its exception. So a handler's `TimeoutError` now leaves the writing of an event, as its other exceptions do.
That cannot be the whole fix: a handler may raise another `OSError`, and while fields are read an exception may be the application's mapping's. Those are gaps.

**Test.** `ClientFilesTest`: `timeout_at_each_call` raises after each built-in call of an `emit` in turn. It, `handler_that_can_make_no_file` and Node's case failed before. The script and its control pass.

**Cost.** None that shows.
