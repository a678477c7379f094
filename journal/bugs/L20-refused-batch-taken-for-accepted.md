# L20: a restarted agent took a refused batch for accepted

State: fixed

**Found by** a model that reviewed the agent, and reproduced it on real processes.

**How it showed.** An application that exited while the agent was down stayed open for good. A drop in that time made no gap, and a false violation. An old drop was a new gap at each restart.

**Cause.** The agent took "the cluster is at this batch's end" for "it took this batch". A new agent starts at the segment's start, so the cluster was there already,
and had refused the batch with its drops and its close. Which drops had been told was kept only in memory.

**Fix.** What is not a line goes in a batch without lines, which is taken exactly if its position is right. Asking for the position first was the suggested fix, but the last agent's
batch may still sit in a paused node, and arrive after the answer. An empty file, `told-MOMENT`, keeps what has been told.

**Tests.** `ClientRelayTest.theNextAgentTellsOfADropAndOfTheEndThoughNoLineIsNew`, `theNextAgentDoesNotTellOfADropAgain`.

**Cost.** One more call when a source closes. No protocol changes. A folder that an older agent served has its last drop told once more.
