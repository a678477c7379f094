# V17: true violations were withdrawn after a suspension, or a fault of the cluster

State: fixed

**Found by** a model checking the promises under faults, on real processes.

**A suspension** of 5 s withdrew all ten violations from before it. A relayed batch has one bound for both sides, so the gap started 5 s before the agent's own promise. The
lane now starts such a gap after the log's last promise (`GapEdgesTest.theGapOfASuspensionStartsAfterItsLogsPromise`).

**An agent with a right clock** made a `clock` gap of 35 s during partitions. That run was not repeated, so the cause is from reading: one call for the time is retried from node to node, which makes a reading
as wide as the outage, and it counted at once. [V20](V20-needless-clock-gaps.md) has the fix.

**A Java emitter that was suspended for longer than the source wait** withdrew the true violations of the 50 ms before it stopped: 53 in 8 suspensions. Its `clock` gap starts inside its `silent` one, so the lane was right.
But a `clock` gap hides events of every type, since it may also have misplaced some, and so no gap of named types was taken to cover it. The engine called it late news, and widened it by 50 ms.
A gap that starts inside an open one of its own source is now no news (`SuspendedEmitterTest.norDoesOneThatOutlastsTheSourceWait`).

**When over 32 sources of a lane fall silent within 10 s** they share gaps that name none of them, so that fix did not apply. A stretch's notice now names the gap that its sources had open (`SuspendedEmitterTest.norDoesOneAmongMany`).

**A cluster that had to guess the time, and came back 3.6 s behind,** contradicted an adopter's readings. Its `clock` gap reached back by as much, and withdrew a true violation from before the outage (seed 83005592).
Such a gap now starts after its source's promise, if the guess came after that (`GuessedTimeTest`).

**Cost.** A new kind of notice, which is 8 bytes longer.

**Left.** Nothing known. The run with the agent and its partitions was repeated twice, on a busy machine. Neither had a `clock` gap or a withdrawal, but neither passed.
One had two timeouts that were missed by 200 ms and were only a race's suspects, just after 30 s of faults. In the other the shards were still 8 s behind after 90 s. I traced neither. See also [N208](N208-short-suspension-withdraws.md).
