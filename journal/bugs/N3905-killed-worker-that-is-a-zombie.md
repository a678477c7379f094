# N3905: a killed worker that nobody waits for keeps its unsent events

State: open

**Found by** a tester, which is a model, at commit de8db0ce, with
`finds/emitters/killed_worker_that_nobody_waits_for.py`, in 2 runs of 2. Its control passes. It is left of N2970.

**How it showed.** With no agent, after `worker.kill()` without `join()`, the parent sent none of the worker's 5,000
events, even at a clean close. They had not been accepted, and the source stayed overdue. A whole container that is
killed with no agent also loses its unsent events, as a gap.

**Cause,** from reading. `has_ended` in Python and `hasEnded` in Node use `kill(pid, 0)`, which succeeds for a zombie.

**Fix to try.** Read the process's state too. None has been tried.
