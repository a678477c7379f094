# N2316: a worker that gives up root drops everything after its first MiB

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/emitters/worker_that_drops_root_drops_all_events.py`. This is its account. No fix has been merged.

`worker_that_drops_root_drops_all_events.py`. **Loss, as a gap that never ends. Plain use,** such as `gunicorn --preload --user`, even with `--all-users`.
Runs: 3 of 3.

**Cause, read.** The fork hook makes the child's spool as root, with mode 0700. After `setuid`, `Spool._has_room` cannot make `1.log`, and calls that a full buffer. `is_watched` is false for
ever. Node and Go should do the same.

**Fix.** Start a new spool when the user ID has changed, or on `EACCES`.
