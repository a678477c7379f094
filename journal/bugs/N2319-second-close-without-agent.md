# N2319: without an agent, a second `close()` never waits

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/emitters/second_close_never_waits.py`. This is its account. No fix has been merged.

`second_close_never_waits.py`, also with `node`. **Loss, as a silent source. One ordinary fault.** Runs: 5 of 5.

After a `close()` that timed out, `close(60)` is false at once, and the exit waits for nothing. It stays false after the thread has sent everything, so a retry loop would never end.

**Cause, read.** `close` forgets the spool, and keeps only `_unfinished`. That also cuts the wait at exit to 0 for a later incarnation. **Fix.** Keep unfinished spools, and wait for them again.
