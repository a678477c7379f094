# N665: a failover's gap reached back twice `max_delay_ms`, and withdrew true violations

State: fixed

**Found by** a model that tested the fix of [W12](W12-batched-posts-had-no-times.md) on real processes, before it was released.

**How it showed.** With a delay of 10 s, the `delayed` gap began 20.9 s before a node was killed, and ten true violations were withdrawn.

**Cause.** A new primary takes each node's last word from the posted types' frontier. That was already held back by the delay, which the gap then subtracted again. The wrong guess was that
a gap which starts too early costs only suspects. One that reaches into judged time withdraws.

**Fix.** `PostedTypes.frontierNs` adds the delays back, and takes the least over the types. The greatest would be wrong just after a delay has grown, while its type's frontier is not yet that far behind.

**Test.** `BatchedPostsTest.aFailoverWithdrawsNothingFromBeforeWhatSendersHeld`.

**Cost.** If every posted type has a delay and one also waits for an overdue source, the others' gap starts earlier by as much, up to their delay.
