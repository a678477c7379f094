# N6450: busy primaries were called slow, and one lane moved four times in 18 s

State: fixed

**Found by** a run on [64 machines](../sixty-four-machines.md) with 18 large lanes. Alerts came 58 s late, and emitters dropped 360,546 events. No verdict was wrong.

**Cause.** A late answer to a ping was excused only if either process's own tick had been late. On a full machine packets queue in the kernel and the tunnel while the process is prompt, which looked like loss.
The lane then went to an heir that was no faster and had its backlog too. With 64 members, four nodes in a row may be called slow. This is by reading and from the machines' samples: the nodes did not log which evidence counted.

**Fix.** A machine with under a tenth of its time idle excuses late answers, as a late tick does. Stalls of 400 ms still count. And the heir of a slow node's lane is not called slow for 30 s.

That leaves lanes on a machine that is starved for good. In a large cluster [its sources leave](../lane-nodes.md), which [is not enough](N6452-lane-moves-starve-the-balancer.md).

**Test.** `SlowNodeTest.aNodeWhosePacketsAreLateBecauseItsMachineHasNoIdleTimeIsNotCalledSlow`, `FitnessReviewTest.theHeirOfASlowNodesLaneIsNotCalledSlowInItsTurn`, which failed while heirs were not recorded.

**Cost.** A node that loses packets while its cores are full is not evicted for that.
