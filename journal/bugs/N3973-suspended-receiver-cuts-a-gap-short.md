# N3973: A suspended receiver cuts the gap of missing numbers short

State: open

**Found by** a tester, which is a model, with `finds/connectors/suspended_receiver_cuts_a_gap_short.py`. Its control passed.
**One suspension, and a request that arrives as the host wakes.** It failed in 8 of 8 holds in two runs.

**Cause,** from reading the code. The receiver's clock is `earliestAt`, which is behind by the suspension until the next reading. `NumberedSender.send` ends the hole at it.

**Proposed fix, not tried.** End a loss at a confirmed latest time. `adopt`, `lose` and Kafka's `loseUntil(nowNs())` use the earliest too.

**Test.** The script, which `finds/open.txt` lists.
