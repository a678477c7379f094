# N3905: a killed worker that nobody waits for keeps its unsent events

State: fixed

**Found by** a tester, which is a model, at commit de8db0ce, with
`finds/emitters/killed_worker_that_nobody_waits_for.py`, in 2 runs of 2. Its control passes. It is left of N2970.

**How it showed.** With no agent, after `worker.kill()` without `join()`, the parent sent none of the worker's 5,000
events, even at a clean close. They had not been accepted, and the source stayed overdue. A whole container that is
killed with no agent also loses its unsent events, as a gap.

**Cause,** from reading. `has_ended` in Python and `hasEnded` in Node use `kill(pid, 0)`, which succeeds for a zombie.

**Fix.** Both also read the process's state. A zombie counts only once its last thread has gone, since another thread may still write. Java read the state already, and Go has no such mode.

A copy now has a Unix socket too, and an emitter in another container takes a refusal for its holder's end. Node has no file locks, so they could not serve. Within a container the ID still decides:
a forked child keeps its parent's socket open, and a daemon closes its own. A restarted container often gets the old one's namespace number and process IDs, so the start of its process 1 is part of the name.

**Test.** `ClientSettingsTest`'s `killed_process_that_nobody_waits_for` and `killed_container` failed before, in both languages. `live_container` shows that a live neighbour is left alone. The script and its control pass.

**Cost.** One descriptor for each emitter. Five times a second it reads a small file for each neighbour, or connects to one in another container.

**Limit.** Events whose spool folder is destroyed with their process exist nowhere, since `emit` does not wait for the cluster. That is a lost host, and a gap, with or without an agent.
