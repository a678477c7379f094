# N111: the agent sent a batch that got 413 again for ever

State: fixed

**Found by** a model that tested the Node emitter on real processes. baf7057 has it too.

**How it showed.** On nodes of 256m, a backlog of 1 MiB of events with many nested objects was too much for a request. The agent sent it again each second, and the source never delivered another event.

**Cause.** The fix of [H16](H16-large-record-and-odd-204.md) taught only `kafka` to halve a batch. I had not looked for the same mistake in the other relay.

**Fix.** The agent halves its batch too, and lets it grow again. An event that is too much by itself is a gap.

**Test.** `ClientRelayTest.aBatchThatIsTooLargeIsHalvedAndOnlyAnEventThatIsSoAloneIsLost`. **Cost.** None.
