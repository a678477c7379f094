# N8504: a live Java process in another container was adopted once it had read its own lock

State: fixed

**Found by** a model that read the fix of [N7701](N7701-live-spool-is-adopted.md). A test on real processes then showed it.

**How it showed.** An agent closed the source of a running application, with no gap.

**Cause.** A process loses its lock on a file when it closes any descriptor of that file, as a backup tool in it would. An adopter in another PID namespace cannot see the process, so the free lock was all its proof.

**Fix.** The process also listens on a Unix socket in its folder (`LifeSign`), as the other emitters do. An adopter that cannot see it leaves the spools alone unless that socket refuses, or is not there. It can only prevent an adoption.

| Not used | Why |
|---|---|
| The owner locks again twice a second, and the adopter looks twice | It delays every adoption across containers, and a starved owner loses the race |
| A lock that cannot be read | Root can read it |
| `flock`, which a close does not end | Java 17 cannot call it |

**Test.** `ProcessTest.norDoesAFreeOne`.

**Cost.** One descriptor for each process.

**Left.** A spool directory whose path has over 88 bytes, or a file system without sockets or hard links, has only the lock. So has an adopter of 0.4.0.
