# N7952: a violation is withdrawn for a newcomer's late event, and nothing in the run fits

State: open

**Found by** seed 15000000319 at commit c5d5c7337, one of 78 that struck their faults while shards were behind.

**How it shows.** The seed breaks `WITHDRAWALS_HAVE_EVIDENCE`. A new source was cut off for 1.3 s while shards were 7 s behind. A violation of a total was then withdrawn, for an event of that source "that was refused as late, or accepted when its time was partly judged". The simulator finds no event that fits the gap's time, types and keys.

**Cause.** The late event is real, has the violation's key and came 0.36 s before it, so the withdrawal is due. But its gap starts 1.125 s before the event, which is further than the oracle allows. Why the bound is so wide is not traced.
Seeds 14000925104 and 14000925303, which have no backlog, fail the same way at 6464c5bd. The only other faults were two nodes that joined, and sources that moved.

**Test.** None. `verification/simulator/run --seed 15000000319` shows it at that commit.
