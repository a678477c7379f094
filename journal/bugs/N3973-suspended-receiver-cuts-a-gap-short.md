# N3973: A suspended receiver cuts the gap of missing numbers short

State: fixed

**Found by** a tester, which is a model, with `finds/connectors/suspended_receiver_cuts_a_gap_short.py`. Its control passed.
**One suspension, and a request that arrives as the host wakes.** It failed in 8 of 8 holds in two runs.

**Cause,** from reading the code. The receiver's clock is `earliestAt`, which is behind by the suspension until the next reading. `NumberedSender.send` ends the hole at it.

**Fix.** A loss that reaches to the present ends at a time that a node is asked for then: `Relay.latestNs`. That holds for all of
Kafka's too. A receiver also asks before it takes a record to be from the future. And it takes a jump of cluster time for a
pause of its own, so that the requests in its sockets are not late.

Watching the host's uptime was the cheaper way, but a paused virtual machine does not show there.

**Test.** One case each of `NumberedSendersTest`, `PartitionTest` and `ReceiverLogTest`, which fail without the fix. The script and its control pass.

**Cost.** One more request for each such loss, and for each batch with a record from the future.
