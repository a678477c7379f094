# N227: `status` listed no waits while both twins of a shard were on one machine

State: fixed

**Found by** a model that followed "Grow" and then "Replace a node", with no fault.

**How it showed.** Two machines joined a cluster of one. As soon as `status` listed no waits, the first machine's nodes came back on empty folders. In four runs of six some shards had not moved yet, and in two their state was lost.

**Cause.** The waits counted a shard's copies, and not their machines. For logs they asked both.

**Fix.** A shard whose proven copies could not be a log's pair is a wait.

**Test.** `TwinsOnOneMachineTest`. The tester's script is a race, so its pass proves little. **Cost.** None.
