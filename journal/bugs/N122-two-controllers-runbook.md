# N122: the runbook "Two controllers" left two controllers

State: fixed

**Found by** a model that followed the runbook to the letter on real processes.

**How it showed.** The nodes of the side to give up were cleared and restarted one at a time, as it said. Each was back on that side within seconds.

**Cause.** The runbook was wrong. A node with no map takes the first that it is offered, and a voter of its old side that still runs offers one at once.

**Fix.** The runbook now stops every node of that side first. Trusting only the `--join` addresses was rejected: they may be long gone, and a voter on an empty folder must help its peers without a leader.

**Test.** No new one, since no code changed. The finder's script passes in the new order, with every verdict. `PartedHistoriesTest` clears nodes that have stood down.

**Left.** In one run in the old order, a cleared node showed one side's status and held the other's map. By reading, it had heard of one leader and then been given the other's map. That was not reproduced or changed.
