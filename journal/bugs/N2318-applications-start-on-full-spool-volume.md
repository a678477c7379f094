# N2318: a full spool volume stops a Python or Node application at its start

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/emitters/full_volume_stops_application.py`. This is its account. No fix has been merged.

`full_volume_stops_application.py`, also with `node`. **Crash. One ordinary fault.** Runs: 6 of 6.

In an outage, one service's backlog fills the volume, and no other can then start. Java goes on.

**Cause, read.** The constructors do not catch `ENOSPC`, and Go's `New` returns it. **Fix.** Start with no spool, as `emit` already can.
