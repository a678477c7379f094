# N272: second calls swamped an agent that had many sources

State: fixed

**Found by** a model that tried to break the [fix of N212](N212-newcomer-of-another-type-is-late.md), which caused it. No release has it.

**How it showed.** An agent with 400 idle emitters, 50 to 150 ms from the nodes, opened up to 1,500 connections a second. Its alerts were 2 to 8 s old, with no fault.

**Cause.** Every small batch that took over 100 ms was sent to a second node, and the slower call's connection was closed. The handshakes made more calls slow. I had counted only the second request as the cost.

**Fix.** Only a source's first batch is in a hurry, since lanes wait for the later ones. It and a reading of the time wait twice as long as the last reading took, if that is over 100 ms.

**Test.** `RelayCallsTest.onlyALogsFirstBatchGoesToASecondNodeForBeingSlow`.
