# N8004: with a shorter wait for newcomers, a new agent's first event was late

State: fixed

**Found by** the model that had shortened the wait, on real processes. It was never released.

**How it showed.** An agent and a Python emitter started during a pause of all nodes of 10 s. In one of four pauses the emitter's capture was refused as late, and its hold was a false violation, which was then withdrawn.

**Cause.** The wait ended 0.8 s after the nodes had served their queues. The cold agent, on two crowded cores, needed 1.6 s.

**Fix.** The wait is 3 s again. [The journal](../first-seconds.md#the-wait-for-newcomers) has the design and its patch.

**Test.** `BornInAStallTest`, with newcomers that take 2.5 s.
