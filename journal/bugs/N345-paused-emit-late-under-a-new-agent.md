# N345: an event whose `emit` was paused is late if the agent restarts before it is sent

State: fixed

**Found by** a model, on real processes.

**How it showed.** Python applications were paused for 2 s, and the agent was replaced before they went on. In about one pause of 30 an event was refused as late, though its `emit` had returned true. That is a gap with known keys. No violation was false.

**Cause.** The pause fell between the stamp and the write, and the old agent promised past the stamp. It would have lifted the line to that promise, but has it only in memory.

**Fix.** Each batch has for its bookmark the moment up to which the agent has read the log. The lane already keeps bookmarks with a log's position. The next agent asks for it, and lifts a line that was stamped earlier to that moment, at which its `emit` was still under way.

| Weighed | Why not |
|---|---|
| A copy on the agent's disk | After a restore it would bring back [N355](N355-agent-sends-judged-events-again.md) |
| The promise as the bookmark | After a reset of cluster time it would lift healthy events |

**Test.** `ClientRelayTest.theNextAgentKeepsThePromiseOfTheLast` failed until then. Its stand-in for the cluster now keeps bookmarks.

**Cost.** One small note in the lane's log for each batch, and one call for each source when an agent starts. No format changes.
