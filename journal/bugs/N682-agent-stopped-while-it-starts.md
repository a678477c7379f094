# N682: an agent that got SIGTERM while it started sent nothing

State: fixed

**Found by** a model that replaced agents one after another. A short job and its agent started together, and the agent got SIGTERM just after its first line of output.
It exited with 143. The job's event was never sent, which gave a false violation and no gap.

**Cause.** The shutdown hook that drains was added last, after the agent's parts had been made.

**Fix.** The hook is added first, and waits until they are made or have failed. The same run now exits with 0 and sends the event. It is late, since nobody knew of its source, so the verdict is a suspect.
The planted violation stands.

**Test.** `ClientsInPodsTest.anAgentThatIsStoppedWhileItStartsStillDrains`. It holds a lock that the starting agent needs. A first version only signalled after that line of output, and passed without the fix.

**Left.** A signal that comes while Java starts and reads the command line still ends the agent at once. The events stay in the spool for the next agent. A job that checks `wait_until_watched` is safe.
