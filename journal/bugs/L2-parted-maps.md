# L2: a forgotten node or a wrong override destroyed a healthy cluster

State: fixed

**Found by** a model that followed the runbooks on real processes.

**How it showed.** A node came back after both its peers had been replaced, never found the cluster, and advised an override. At the healthy
cluster's next election its nodes took that node's map, found that they were no members, and deleted their logs. After an override on the small
side of a partition, there were still two controllers a minute after it healed, and the later takeover wrecked state from before the partition.

**Cause.** Nobody called a member that was down, and `--join` was ignored on a folder with a membership. And a node took any map with a higher
version, while an override leaps 1,000 generations.

**Fix.**

- The leader calls each member that is down once a second. A node that has not found a leader also calls its `--join` addresses, under
  negative IDs that stand for whoever is there. The answer's hello says who that is.
- A map has a `Lineage`: its forks, each with the newest version that it took account of. A node takes a map, and counts a voter's standing, only
  if one of the two descends from the other.
- Links carry the sender's branch, and between two branches only control traffic passes. Otherwise one side's shards would read the other's
  lanes, and its failovers would recruit the other's nodes.
- A forked side that hears, for 2 s, a leader that has had its majority since before the fork stands down. It stops its actors and deletes nothing.
  In any other case both sides stay, and `status` names the other in place of advising an override.

**What was rejected.** Calling missing members alone, which was tried first by the finder, only brings the takeover forward. Letting the side that
stands down rejoin by itself would have a foreign map delete events that only it accepted, and its checkpoints may follow entries that the
cluster never had. Making the forked side always stand down would let three old voters, switched on a month after a true override, stop the real
cluster. That is why the map notes when its controller last started again. Wall clocks decide only who stands down, which a restart undoes.

**Tests.** `PartedHistoriesTest`, and two cases of `PeersTest`. On real processes the returning node rejoins. The partition's script asked for one
leader on all five nodes, with no operator. It now sees two nodes stand down, follows the documented steps, and then asks the same.

**Cost.** The controller's files are format 3, and the link between nodes is version 4. A voter that an override gave up, and that knows more than the
override did, no longer follows by itself.

**Left.** What the losing side accepted is kept in its folders, and nothing merges it. A shard with both twins on that side is lost with it.
