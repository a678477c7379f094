# N8456: `status` could show a long lag and name no wait

State: fixed

**Found by** a model, once under mixed faults, with a lag of 105 s. That run was not kept, so this cause is from reading.

**Cause.** A late rule was left out of the waits if its shard said that it waited for a source, since that source has a wait of its own. But the shard speaks of the place that it has reached in the log, and the lane of the present.
A source that is back, one past the 20 that are listed, or a posted type has no wait.

**Fix.** A late rule that no listed wait names is listed, with what its shard waits for.

**Test.** `BacklogInStatusTest.andOneThatWaitsForASourceThatNoOtherWaitNames`.
