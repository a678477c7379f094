# V17: true violations were withdrawn after a suspension, or a fault of the cluster

State: partly fixed

**Found by** a model checking the promises under faults, on real processes.

**A suspension** of 5 s withdrew all ten violations from before it. A relayed batch has one bound for both sides, so the gap started 5 s before the agent's own promise. The
lane now starts such a gap after the log's last promise (`GapEdgesTest.theGapOfASuspensionStartsAfterItsLogsPromise`).

**An agent with a right clock** made a `clock` gap of 35 s during partitions. That run was not repeated, so the cause is from reading: one call for the time is retried from node to node, which makes a reading
as wide as the outage, and it counted at once. [V20](V20-needless-clock-gaps.md) has the fix.

**A Java emitter that was suspended for longer than the source wait** withdrew the true violations of the 50 ms before it stopped: 53 in 8 suspensions. Its `clock` gap starts inside its `silent` one, so the lane was right.
But a `clock` gap hides events of every type, since it may also have misplaced some, and so no gap of named types was taken to cover it. The engine called it late news, and widened it by 50 ms.
A gap that starts inside an open one of its own source is now no news (`SuspendedEmitterTest.norDoesOneThatOutlastsTheSourceWait`).

**Cost.** None.

**Left.** When over 32 sources of a lane fall silent within 10 s they share gaps that name none of them, and violations from just before may still be withdrawn. `SuspendedEmitterTest.norDoesOneAmongMany` shows it, and is expected to fail.
The lane knows who shares the gap, and would have to say so in the `clock` gap's notice. The run with the agent and its partitions was never repeated.
