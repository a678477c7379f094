# N4165: a drain does not end if a node that stays has a slow disk

State: fixed

**Found by** a tester, which is a model, with `finds/variants/drain_beside_a_slow_disk.py`.

**How it showed.** One node of three takes 0.2 s for each sync. The drain of another had not ended after 75 or 100 s, in 3 runs of 3, with and without the fix of [N2208](N2208-slow-disk.md). The control took 3 s.

**Cause.** There were two, and the simulator's log showed both.

- A move gave its new pair 0.5 s to sync the segment's start, and then looked for any pair. The quickest was the old one, with the node that was being drained. So the log went round 50 times, and took no entries for half of each round.
- A log that did reach the slow disk left it again for the draining node, whose disk was fast.

**Fix.** A planned move waits four times as long as its pair took to answer the probe, up to 5 s. And a log does not flee a slow disk to a node that is being drained.

| Not used | Why |
|---|---|
| A longer first attempt for every change of pair | A failover whose heir dies meanwhile would stand still for longer |
| Doubling the wait with each recent change | It also slows failovers, and each round that is lost stops the log |

**Test.** `DrainBesideASlowDiskTest`, with syncs of 0.2, 0.4 and 0.9 s. The second was an expected failure. The script has not been run again on real nodes.
