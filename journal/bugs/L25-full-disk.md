# L25: one full or hung disk stopped the whole cluster

State: fixed

**Found by** a model that tested disks on real processes.

**How it showed.** With 30 MiB left on one disk of three, no lane was trimmed again, the other disks filled, 91,000 of 120,000 verdicts were dropped,
and then nothing was accepted. A drain put copies on that disk and never ended. Restarting another voter stopped the controller. The full node never ran after
a restart, and died of a stack overflow when it got room.

**Cause.** A node that sent heartbeats counted as healthy. Lanes are trimmed below the oldest checkpoint of any copy.

**Fix.**

- Each node tests its disk with a small write, and reports when that takes 8 s or a checkpoint has not fitted for as long (`HealthCheck`). The leader then
  marks it *shunned* (`Shunning`), and the code that empties a draining node moves its copies, logs and vote.
- For causes that nobody has thought of, such as a crash loop: while disks are low, a node is shunned if its copy misses eight of its twin's checkpoints. With
  room to spare that would punish the twin that gives way under overload.
- Nobody is shunned unless two other nodes can pair and have room, since disks that fill together would pass the work around for ever. It is a wait either way.
- A restart can come before the shunning is committed. So a voter whose ledger has not synced for 3 s counts as absent when a restarted one needs a seat, and
  the voters start a new generation.
- A node that cannot save its clock still deletes what the map has taken from it.
- The ledger runs its waiting tasks in a loop, and a follower keeps one acknowledgement waiting, not one for each heartbeat.

**Tests.** `UnfitNodesTest`, and the two full-disk cases of `ConsensusTest`.

**Cost.** One small synced write on each node every 3 s. Members have a `shunned` flag in the map.

**Left.** With two nodes, or two machines of which one has a single node, nobody can take the work. Lanes then grow until they push back.
