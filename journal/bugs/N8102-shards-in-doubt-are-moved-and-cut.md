# N8102: after a stall that drops events, a busy cluster loses ground, and moves and cuts its shards

State: open

**Found by** a model, in one run on [64 machines](../six-machines-carry-it.md#sixty-four-machines) of one core, at 3.2M events/s.

**How it showed.** A pause of 10 s outlasted the buffers of the busiest sources, which dropped 9.1M events. The cluster gained for 10 s, and then lost ground until the load ended, 34 s late.
From 16 s after the pause the balancer moved nine copies and cut four ranges, so that 50 copies became 81. No verdict was false or missing, and it had judged everything 27 s after the load.

**Cause,** not traced. Machines with shards went from 28% computing to 55%, of which 23 were the compiler's, so most likely the code for doubt was both dear and cold.
The ranges then looked too large. Each had about 430 MB, so their moves [had paid](../payback.md) after 9 s. Whether those steps helped or harmed was not measured.

**To try.** Count a copy as stuck only by how far it trails the others, as for lanes, unless an idle node has joined. Rehearse a loss.

**Test.** `RepeatedAssignmentsTest.norAreRangesThatAllLoseGroundAlikeAfterAStall` is expected to fail. In the balancer's model of 64 nodes, ranges whose cost doubles are cut though none is short of CPU. It shows the steps, and not that they harm.
Four earlier variants of the model had taken no step.
