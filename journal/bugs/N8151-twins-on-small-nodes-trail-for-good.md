# N8151: on small, busy nodes the twins may trail for minutes

State: open

**Found by** a model, in one run of [`pile-up-tenth` at full size](../a-tenth.md#at-full-size) on a crowded machine.

**How it showed.** All four twins fell 22 s behind in the cold start, and stayed 20 to 45 s behind for 190 s, while a third of each node was idle. Then they took their leaders' state, which took 25 to 30 s. Every verdict was right. A failover meanwhile would have made alerts as late as the twins were.

**Cause.** Not traced. A guess: on a node with 1,300 MiB a pass is shorter than a tick, and the collector stops all threads for a tenth of the time. So a leader that keeps up still seems short of CPU, and the twins rest. Their input in turn keeps the heap full.
On two nodes of one core, calm leaders did report a shortage about every 6 s, but the twins caught up.

**Fix.** None. First count how long twins rest at full size. A shortage could be made to count only once a backlog has lasted for a tick.

Letting twins run while the node has an idle core does not work: a twin may share its leader's thread, which no idle core helps.

**Test.** `CpuPriorityTest.aLeadingCopyThatEndsEachTicksBacklogLeavesTimeForATwin` is expected to fail. It shows the guessed cause, and not the run.
