# N2320: the agent deletes the live spool of a container with its own boot ID

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/emitters/agent_deletes_live_spool_of_another_boot_id.py`. This is its account. No fix has been merged.

`agent_deletes_live_spool_of_another_boot_id.py`. **Loss of every event, as `died` gaps. Plain use under LXC or systemd-nspawn** (the script mounts another ID itself).
Runs: 3 of 3. `emit` and `close()` are true, and only `wait_until_watched` and the log tell.

**Cause, read.** `ClientRelay.run` goes by `header.boot()` alone. **Fix.** A socket that answers proves that the boot is this one.
