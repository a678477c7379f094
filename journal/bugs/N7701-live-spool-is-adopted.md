# N7701: a live Java emitter's spool was adopted once its lock was deleted

State: fixed

**Found by** a tester, which is a model, with an agent in another PID namespace.

**How it showed.** The empty file `lock` was deleted, as a cleaner would. The agent closed the source cleanly, the application's later events vanished, and a deadline gave a violation.

**Cause.** The adopter made a missing lock anew, took it, and counted that as the proof of death.

**Fix.** Only an adopter that can see the process, and sees that it has ended, makes a lock. Any other leaves the folder, so its source is at worst silent. The owner looks for its lock twice a second,
and puts it back, so that a later crash is adopted as usual.

| Not used | Why |
|---|---|
| Lock the spool itself | A process loses its lock on a file whenever it closes that file, and `reserve` opens the spool for each chunk |
| A heartbeat in the spool | A paused process looks dead |

Python, Node and Go were read, and do not have the fault. Each looks for its socket at most 100 ms before it writes, and goes on as a new source. The agent waits 200 ms before it takes a missing socket for an end.

**Test.** `ProcessTest.aMissingLockDoesNotShowThatAProcessInAnotherNamespaceIsDead`, which failed before, and the one after it.

**Cost.** A `stat` twice a second. A spool that loses its lock after its container's death needs an empty `lock` made by hand, or its source retired.
