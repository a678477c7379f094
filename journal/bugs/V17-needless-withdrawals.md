# V17: true violations were withdrawn after a suspension, or a fault of the cluster

State: partly fixed

**Found by** a model checking the promises under faults, on real processes.

**A suspension** of 5 s withdrew all ten violations from before it. A relayed batch has one bound for both sides, so the gap started 5 s before the agent's own promise. The
lane now starts such a gap after the log's last promise (`GapEdgesTest.theGapOfASuspensionStartsAfterItsLogsPromise`).

**An agent with a right clock** made a `clock` gap of 35 s during partitions. That run was not repeated, so the cause is from reading: one call for the time is retried from node to node, which makes a reading
as wide as the outage, and it counted at once. [V20](V20-needless-clock-gaps.md) has the fix.

**Cost.** None. **Left.** A Java emitter that is suspended for longer than the source wait withdraws the true violations of the 50 ms before it stopped: 53 in 8 suspensions, in a case of `SuspendedEmitterTest` that is expected to fail.
Shorter suspensions did not show it. Its `clock` gap starts inside its `silent` one, so the lane is right. The engine takes it for late news all the same, and widens it by 50 ms. Why was not traced.
