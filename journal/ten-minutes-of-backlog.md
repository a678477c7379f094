# Ten minutes of backlog, on real processes

**Lanes pushed back at ten minutes, with a node killed and memory full, and nothing was lost.** All 25,060 violations came once, with no false or inconclusive verdict. `status` overstated the lag for six minutes. This is one run, at 5a9c48a0.

## The load

Three nodes of 768 MiB shared two cores. One rule had 400,000 instances of 450 bytes, which did not fit in memory. A bridge sent probes, deadlines and events for those instances ten times a second, and retried until each post was taken.
Three more bridges then sent 21,000 payments a second for two minutes, to 200 rules with windows. That was seven times what could be checked. So the lag grew for a quarter of an hour, without a quarter of an hour's events.

Every 10 s the lag in `status` was compared with the age of the oldest probe that had no alert.

| Second | What happened | True lag | By `status` |
|---|---|---|---|
| 121 | The burst ended | | |
| 282 | Twins began to take their leaders' states | 237 s | 237 s |
| 302 | A node was killed, while its twin was copying | 254 s | 254 s |
| 333 | The copies that replaced its own had filled both survivors' memory | 282 s | 282 s |
| 424 | The node was started again | 365 s | 368 s |
| 687 | Posts began to get 429s. `status` said that lanes applied backpressure | 607 s | 630 s |
| 909 | A new copy had led its range for minutes | 808 s | 852 s |
| 1,030 | The worst lag | 910 s | |
| 1,051 | All was judged, and `status` listed no wait | | |

There were 1,185 answers of 429, and no other refusal. No rule was suspended.

## What it showed

| Seen | Outcome |
|---|---|
| The lag was that of the live copies, while a new one gave the alerts | [N8459](bugs/N8459-a-rules-lag-left-out-busy-copies.md). The run was not repeated with the fix |
| One sample, as the backlog ended, had 429s in the 10 s before it and no word of backpressure | Most likely it had just ended |
| Once lanes push back, the lag still grows, here to 15 minutes | The ten minutes bound what is accepted, and not how long that takes to check |
| A lost node's copies are rebuilt though the survivors lack the memory, and go on being built after it is back | They worked within the reserve, since a lane's failover lets copies read on. With a larger state, a rule would have been suspended. That was not run |

## The first two attempts

With 5,000 payers in place of 150, the windows filled the memory 4 s into the burst. A window keeps more than its length of events, so making each ten times shorter changed nothing.
Both runs showed [N8457](bugs/N8457-a-rule-is-suspended-while-its-copy-still-works.md) and [N8458](bugs/N8458-a-rule-is-suspended-for-a-small-part-of-the-memory.md), and were stopped.
