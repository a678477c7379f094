# L1: replacing machines one at a time destroyed verdicts and shards

State: fixed

**Found by** a model that reviewed the cluster's code, and then followed the documented steps on real processes.

**How it showed.** Each of three nodes was wiped and joined again, and `status` listed no waits after 2 to 5 s. In the end 132 of 4,000
verdicts could be read. With live instances, both twins of a range asked each other for their state for ever.

**Cause.** Waits came from the map. A node on an empty disk keeps its ID, so the map still named it as a holder, and its copies as live.
The controller also takes 3.5 s to notice a death, in which there was no wait at all.

**Fix.** A wait now lasts until the holder itself says that it has its copy.

- A log's auditor tells whether its first pass, or a repair, is unfinished. A routine scrub does not count until it finds damage.
- The controller counts a shard's copy only if it has reported a checkpoint, caught up, since its node last started.
- `status` lists a live copy that has no state, a log that is failing over, and any node, holder or live copy that does not answer.
- Two holders on one machine count as one, and a draining node that is down says so.

**Tests.** `ReplacedDisksTest`, and `LogTest.aNodeOnAnEmptyDiskSaysThatItIsCatchingUp…`. On real processes, 4,000 of 4,000 verdicts and all
shards now survive the same steps.

**Cost.** A restarted node cannot know that its disk is its own, so every restart is a wait until it has read its logs, at 40 MB/s for each.
A rolling restart with 100 GB of verdicts takes 40 minutes for each holder. A new leader shows a wait for up to 3 s, until the copies have reported.

**Left.** A node that returns after 18 s is again preferred to a copy that another node had begun. That costs time, and the wait covers it.
