# N3901: the JVM could halt before emitters had sent their last events

State: partly fixed

**Found by** CI, where `ProcessTest.theSourceStaysOpenForHooksOnVirtualThreads` once had 9 events of 12.

**Cause.** [`LastHook`](../last-hook.md) keeps the JVM up by holding a monitor that `deleteOnExit` also needs. It could
not see whether a virtual thread waited for that, so it let go for a moment every second. If the last hook ended in that
moment, the JVM halted, as at a kill. The test's last hook ends after 1.1 s, just at the first turn, and a thread that
loses its core makes the moment long. That run was not repeated, so the cause is inferred.

**Fix.** A turn is given only to a thread that is seen to wait. Virtual threads are looked for each second in a thread
dump (`VirtualThreads`).

**Test.** `ProcessTest.theJvmHasNoChanceToHaltWhileNobodyNeedsATurn` fails without the fix.
`aHookOnAVirtualThreadMayCallDeleteOnExit` shows that a turn is still given.

**Cost.** On Java 21 and later, a thread dump to a temporary file for each second that the application's hooks take.

**Left.** The JVM can still slip through a turn that is needed: when a virtual thread, or one that is no hook, calls
`deleteOnExit` just as the last hook ends. Turns are also blind where no dump can be written. The exit is then like a
kill: the events wait in the spool for an adopter, and the source is a gap until then. Nothing is lost.
`ProcessTest.theJvmDoesNotHaltInAnotherThreadsTurn` draws such a turn out, and is expected to fail. It did in one run of two. The other locks that the exiting thread takes
before the halt are private objects of the JDK, so there is no second place to hold it.

| Dropped on paper | Why |
|---|---|
| No turn for a thread that is no hook | A hook may be waiting for that thread, and the exit would hang |
| Blind turns only after 10 s | It would only have moved the moment out of the test's way |
| In a turn, hold the monitor of the hook that the exiting thread joins | Joining a virtual thread takes no monitor |
