# N52: the last hook slowed `deleteOnExit`, and a hook that halts leaves its source open

State: partly fixed

**Found by** a model that tested the fix of L28 on real processes.

**`deleteOnExit` during the hooks** took 100 ms a call, or 5 s on a virtual thread, since the last hook holds its monitor. A thread that has called it once is now looked at every 5 ms, and
cannot end during its turn, which used to let the JVM go. Virtual threads cannot be seen, and get a turn each second. `ProcessTest.anEventFromTheApplicationsOwnShutdownHookIsNotLost` ends with 100 such calls.

**Left.** A hook that ends in `Runtime.halt` leaves its source to an adopter, where it used to be closed. Nothing runs before a halt. Closing after a lull, as before, brings back the false violation of L28, when a
hook emits during a fault of the cluster. An open source only makes doubt, so that was kept. Such a hook should call `close()` first. `ProcessTest.aHookThatEndsInAHaltLeavesNoSourceOpen` is expected to fail.
