# N8904: a node's pause counts twice in a stated wait, so true violations from before it are withdrawn

State: open

**Found by** a tester, which is a model, in a record of real processes, and then in two runs of two on idle nodes. The simulator's [first check of withdrawals](../evidence-for-withdrawals.md#what-the-first-220-runs-showed) had met it, and allows it.

**How it showed.** A node was paused for 9 s. After 8 s a client sent it a retry, with a true `waited_ms=8000`. The gap began 8 s before the pause and the event, and withdrew 7 of 12 true violations. Each left a suspect.

**Cause.** A post that is read just after a stall may have come at any moment of it, so `Arrivals` dates it at the stall's start. The stated wait counts back from there.

**Why it stays.** Take a machine that its host stops for 9 s, and one post with that wait, which is held outside it until it wakes.

| | Run A | Run B |
|---|---|---|
| The post is sent | 8 s into the stop | As the stop begins |
| Its event happened | As the stop began | 8 s before that |
| A timeout 4 s before the stop, which that event would avert | Is true | Is false |

The node reads the same bytes at the same time in both. So the gap of run B must be made in run A too.

The tester proposed the kernel's time of arrival, which would tell them apart if only the process had stood still. But the node cannot know that. A machine that was stopped, and whose process then waits for a core, shows a late arrival too,
and so does a connection that a full queue had turned away. The kernel also gives only the time of the last bytes. Each would make a false violation to save a withdrawal, so this was not built.

**Test.** `StatedWaitsTest.aPauseThatTheStatedWaitIncludesCountsOnce` is run A, and is expected to fail.
