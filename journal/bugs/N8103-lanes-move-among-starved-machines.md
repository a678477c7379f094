# N8103: when most machines are starved, lanes move from one to the next

State: partly fixed

**Found by** a model, in two runs on [six machines](../six-machines-carry-it.md#the-last-build-on-busy-hosts) whose hosts withheld about two cores from half of them.

**How it showed.** Ten nodes were evicted in the two runs, about one in each 90 s. In the first case of one run, alerts were 7 s late when the lanes left, and 44 s late 45 s later: one heir was as starved, and its third lane fell 19 s behind.
Lanes also left disks that were only slow for want of CPU, 18 times. No verdict was wrong.

**Cause.** [The price of a move](../payback.md) says when a trouble has cost as much as its remedy. It takes for granted that the remedy works. An evicted node's lanes go to their backups, whatever those can carry.
Only one node in 30 s may be evicted, which slows the round and does not stop it. Moves off a slow disk have no price at all. [N8105](N8105-a-longer-period-counted-as-delay.md) made some evictions come sooner.

**Fix.** A heartbeat says whether the node's cores have any idle time, counting what the host withholds. A node with none keeps its logs while an heir of its lanes has none either.
If the node really holds everyone up, its heirs soon have idle time, and it is evicted as before.

**Test.** `SlowNodeTest.aStarvedPrimaryKeepsItsLogsUntilItsHeirHasTimeToSpare`, which failed without the fix. The runs on six machines were not repeated, so the gain is not measured.

**Left.** An heir with a tenth of its time idle may still be unable to carry the lane, and moves off a slow disk have no price. The first has no test, since the simulator charges nothing for a packet. For the second, `SlowNodeTest.aLaneDoesNotWanderAmongStarvedMachinesForTheirSlowSyncs` is expected to fail: a lane visits all five nodes in 90 s.
Keeping a lane on any node that has no idle time would end that, but in an overload it would also keep it on a disk that is failing.
