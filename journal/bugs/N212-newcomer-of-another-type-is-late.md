# N212: a node's pause still made new Python sources late, if their parent declared other types

State: partly fixed

**Found by** a model that tried to break the [fix of N112](N112-newcomer-late-in-its-own-lane.md).

**How it showed.** A scheduler declared `start`, and each job's own emitter `finish` and `overdraft`. When a node paused for 2 s, nine jobs of ten had all their events refused as late, and their true violations were lost.

**Cause.** The agent keeps lanes waiting for a newcomer by holding back the host's other promises. After half a second those sources are overdue, and hold only their own types. But the agent itself waited 1.5 s for the paused node before it tried another.

**Fix.** A reading of the time and a new source's first batch go to a second node too after 100 ms, and the first answer counts. Both were already safe to repeat. At first every small batch did, which caused
[N272](N272-second-calls-swamp-an-agent.md). See also [N271](N271-second-call-to-the-same-node.md).

| Weighed | Why not |
|---|---|
| The host's other sources declare the newcomer's types | That news would wait for the same node, and the parent's gaps would cover those types for good |
| Lanes wait longer for an agent's sources | The death of any one host would delay every rule's alerts |

**Test.** `RelayCallsTest.aSmallCallDoesNotWaitOutAPausedNode`. The tester's script passed three runs of four. In the other, on a machine with a load of nearly 60 on 32 cores, one job of five was still late.

A newcomer also no longer waits for a reading of the clock: after 75 ms the agent [announces it with an empty batch](N8000-a-long-stall-doubles-the-bounds.md).

**Left.** No failure is lost any more: since [W22](W22-late-failures-reach-nobody.md) a late event that may have broken a rule is a suspect. Whether it is late is still a race. An agent that takes over 0.3 s to tell of a new source, as on an overloaded host, may be too late, though it is not cut off. `OwnTimesTest.aChildOfAnotherTypeIsNotLateWhileItsParentWaitsForIt` is expected to fail.
A lane could hold every type of a host whose agent says that it is waiting for a newcomer. That was weighed twice and not built. An agent that is starved is as slow to say so as to tell of the newcomer,
and a lane cannot tell it from a host that has died. Where the word did arrive, one slow newcomer would delay the alerts of every rule.

**Cost.** While commits are slow, a source's first batch is sent up to three times, on new connections.
