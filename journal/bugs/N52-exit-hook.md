# N52: the last hook slowed `deleteOnExit`, and a hook that halts leaves its source open

State: fixed

**Found by** a model that tested the fix of L28 on real processes.

**`deleteOnExit` during the hooks** took 100 ms a call, or 5 s on a virtual thread, since the last hook holds its monitor. A thread that has called it once is now looked at every 5 ms, and
cannot end during its turn, which used to let the JVM go. Virtual threads cannot be seen, and get a turn each second. `ProcessTest.anEventFromTheApplicationsOwnShutdownHookIsNotLost` ends with 100 such calls.

**Limit.** A hook that ends in `Runtime.halt` leaves its source to an adopter, where it used to be closed. Nothing runs before a halt. Closing after a lull, as before, brings back the false violation of L28, when a
hook emits during a fault of the cluster. An open source only makes doubt, so that was kept. Such a hook should call `close()` first.

No event is lost by it. Any other emitter, node or agent on the host closes the source within a second, with no gap (`ProcessTest.anAdopterClosesTheSourceOfAHookThatHaltedWithNoGap`).

## Why no design can know, inside the process

`Runtime.halt` runs no code of the library, so a process that is to close its source must have done so before the call. Take any moment at which a hook is still running. In one history its next statement is the halt. In another it is an `emit`,
just as the cluster becomes unreachable. The library has seen the same in both. If it has closed by then, the second history's event belongs to a source that nobody waits for, and the deadline that it meets is a false violation.
If it has not, the first history leaves the source open. So only another process can close it rightly, which is what an adopter is.

Another model checked this, and tried three designs against it. The README now lists it as a limit, and the test that demanded a clean close was removed.
