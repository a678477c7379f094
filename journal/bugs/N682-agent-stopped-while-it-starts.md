# N682: an agent that got SIGTERM while it started sent nothing

State: fixed

**Found by** a model that replaced agents one after another. A short job and its agent started together, and the agent got SIGTERM just after its first line of output.
It exited with 143. The job's event was never sent, which gave a false violation and no gap.

**Cause.** The shutdown hook that drains was added last, after the agent's parts had been made.

**Fix.** The hook is added first, and waits until they are made or have failed. The same run now exits with 0 and sends the event. It is late, since nobody knew of its source, so the verdict is a suspect.
The planted violation stands.

**Test.** `ClientsInPodsTest.anAgentThatIsStoppedWhileItStartsStillDrains`. It holds a lock that the starting agent needs. A first version only signalled after that line of output, and passed without the fix.

## A signal before the hook

That fix left the time in which Java starts and reads the command line.

**Fix.** The launcher first runs itself again with the stopping signals blocked. A blocked signal stays pending through `exec`, and `-Xrs` keeps the JVM from unblocking it. Once the hook is there, a thread takes it with `sigwait`.

| Option | Outcome |
|---|---|
| The launcher stays as Java's parent, and passes the signal on | Not built. The process that the operator knows would not be the agent, so SIGKILL would leave an orphan, and SIGSTOP would pause nothing |
| Ignore the signal until the hook is there | Not built. It would be lost, and the agent would run on until it is killed |
| Add the hook first in `main` | Not built. It only narrows the time |
| **Block it** | Chosen |

**Test.** `ClientsInPodsTest.soDoesOneThatIsStoppedBeforeJavaRuns` runs the real launcher, with a `java` that signals itself before it starts the JVM.

**Cost.** Bash starts twice. SIGQUIT no longer lists the agent's threads, and `jcmd` does.

**Left.** A signal in the milliseconds before the launcher has blocked it, which no program can take: that agent has not run. Bash cannot block a signal itself, so where `env` is not GNU's 8.31 or later, Java's start is still open too.
The events then stay in the spool for the next agent. A job that checks `wait_until_watched` is safe.
