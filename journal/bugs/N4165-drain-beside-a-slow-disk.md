# N4165: a drain does not end if a node that stays has a slow disk

State: open

**Found by** a tester, which is a model, with `finds/variants/drain_beside_a_slow_disk.py`.

**How it showed.** One node of three takes 0.2 s for each sync. The drain of another had not ended after 75 or 100 s, in 3 runs of 3, with and without the fix of [N2208](N2208-slow-disk.md). The control took 3 s.

**Cause.** Not traced. The move of a log that the slow node does not hold starts again every 1.2 s, and `status` says that this node is fetching its copies. The move may time out before the new copy's first syncs end.

**Test.** `DrainBesideASlowDiskTest`, an expected failure. In the simulator the drain takes 6 to 20 s with syncs of 0.2 s, and does not end with 0.4 s.
