# L27: the first node, restored from its founding, became a second cluster

State: fixed

**Found by** two models that tested restores and disks on real processes.

**How it showed.** The restored node led a cluster of its own under the real ID, and took the next node that joined. `alerts` there exited with 0
and listed nothing, and posts got 200 and met no rule. After a few restarts its map could replace the real one.

**Cause.** Its map named it as the only voter, so it needed nobody's leave to lead. It knew no other node, and none called it.

**Fix.** As for [L2](L2-parted-maps.md), the leader calls it, and it calls its `--join` addresses. A lone voter that has restarted listens for 4 s
before it leads. If it is cut off for longer, it still follows the real map once called, unless it has been asked to decide something. Its first
join, rule or setting is a fork, as the real cluster's was, so neither map can then replace the other, and the copy stands down.

A restart alone makes no fork, because that would set an operator to work for nothing. The first design forked only at a join. But programs are cached
by the number and time of a change, which are the same on both sides while there are no lanes, so a copy that had taken rules would have judged by them.

**Tests.** The two founder cases of `PartedHistoriesTest`. Both first reproductions pass.

**Cost.** A cluster with one voter starts 4 s later.

**Left.** While such a copy is cut off from every other node, it cannot be told from a cluster that has not grown yet, and a node that joins it makes
a second cluster until they meet.

## Why no design can know

A founder that restarts before anyone has joined, and one that is restored from a copy of that moment and cut off, have the same disk and get the same messages. The first must serve, or no cluster of one node could ever restart.
So the second serves too. What it accepts stays in its folder, and is not merged. Giving it a `--join` that names the others lets it find them as soon as any can be reached.
