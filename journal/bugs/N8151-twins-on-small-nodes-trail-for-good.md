# N8151: on small, busy nodes the twins trailed for minutes

State: fixed

**Found by** a model, in one run of [`pile-up-tenth` at full size](../a-tenth.md#at-full-size) on a crowded machine.

**How it showed.** All four twins fell 22 s behind in the cold start, and stayed 20 to 45 s behind for 190 s, while a third of each node was idle. Then they took their leaders' state, which took 25 to 30 s. Every verdict was right. A failover meanwhile would have made alerts as late as the twins were.

It showed again on three nodes of one core, in the runs for [N8462](N8462-alerts-are-late-after-an-allowed-stop.md). After a burst the twins lost 0.8 s in each second, while alerts were on time and over half of each core was idle.

**Cause.** A twin's turn holds up a leader on its thread or core. The leader then has a backlog and less than a core, which is a shortage, and that lasted for 600 ms though the leader was done in a fraction of it. So each of the twin's turns earned it a rest on an idle core.

**Fix.** A leading copy that is on time and has nothing left to do ends its own shortage. Spare work rests only while some copy's is still on. A late leader that waits for its next block of input keeps the 600 ms, so a catch-up is as it was, and so are pauses and checkpoints.

| After a burst, with twins 25 to 30 s behind | Cores in use | The twins | Alerts meanwhile |
|---|---|---|---|
| Before, two runs | 0.4 to 0.5 | Fell back to 45 s, and took their leaders' state | 1 s |
| After, two runs | 1.0 | Were level by themselves in 25 to 45 s | 1 s |

Only the order of turns changes, and no verdict depends on that.

Letting twins run while the node has an idle core does not work: a twin may share its leader's thread, which no idle core helps.

**Cost.** While a twin catches up, more ticks wait for one of its turns.

**Not shown.** The run at full size was not repeated, so it is inferred that this was its cause.

**Test.** `CpuPriorityTest.aLeadingCopyThatEndsEachTicksBacklogLeavesTimeForATwin` failed before. No copy rests in the simulator, so only real nodes show the whole.
