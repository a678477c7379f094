# N3203: a wall clock over 30 days behind the credentials locks Node out of a secured cluster

State: open

**Found by** a tester, which is a model, at commit 6de7f98a, with `finds/feeds/wrong_wall_clock_locks_clients_out.py`. This is its account. No fix has been merged.

`wrong_wall_clock_locks_clients_out.py node`. False alert, with no gap. Without an agent, it logs "certificate is not yet valid" and is never watched.
`waitUntilWatched` is false, so the application can tell. Java passed.
**Cause.** `cluster.js` and `cluster.py` have OpenSSL check the dates, and the certificate starts 30 days before it is made. **Fix.** Pin it, or start it in 1970.
The cases `python` and `agent` exit with 2: Python's `time.sleep` gives EINVAL under the script's libfaketime. Python without an agent logged the same TLS error.
