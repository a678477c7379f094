# N8105: a lane's longer period was counted against its nodes

State: fixed

**Found by** a model, in the logs of [six machines](../six-machines-carry-it.md). It was never released.

**How it showed.** A node was evicted within a second of its first late pings, though it had 16,500 connections.

**Cause,** by reading. Its lanes had asked for a frame each second, and so trailed the others by half a second. That [filled its account](../payback.md) in two minutes at most.

**Fix.** A lane reports its lag beyond its sources' period. That has not run on real machines.

**Test.** `CadenceTest.sourcesWhosePacketsAreLostOnTheWaySendHalfAsManyUntilThatHasLongEnded`.
