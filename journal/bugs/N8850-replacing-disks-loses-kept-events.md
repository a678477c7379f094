# N8850: replacing each machine's disk in turn lost all kept events

State: fixed

**Found by** a tester (a model), on real processes, in two runs of two.

**How it showed.** Each of three nodes got an empty disk, as the manual says: one at a time, and only once `status` listed no waits. A backtest then had 0 of 50 events.

**Cause.** A kept file got its second copy again after about six minutes, so that a restart would copy nothing. `status` knew nothing of it.

**Fix.** When the map shows that a disk is gone, since a member has a new folder or has left while it was down, every keeper makes the census's rounds 2 s long, for 40 s. A lane that changes its primary meanwhile starts the 40 s again.
`status` lists a wait until that time is over and the node has copied what was alone. No verdict depends on any of it.

| Not used | Why |
|---|---|
| Only list a wait | Each machine would take six minutes more, with one copy of those events |
| Short rounds at all times | A restart of 20 s would copy up to 10 GB |
| Have `status` compare the nodes' files | Names do not say where a file ends, and a large cluster has some hundred thousand |

**Cost.** Where events are kept, `status` waits for at least 40 s after each replaced disk.

**Left.** A node that returns with an old copy of its disk has the same folder, so what that lacks is copied after six minutes, and `status` waits only during the copy. So it is if the other holder restarts within the 40 s.
The wait comes with a heartbeat, up to a second after the map.

**Tests.** `KeptEventsTest.statusWaitsForThatOnceTheDiskIsKnownToBeGone` failed before, and `LostDiskWatchTest` has the cases. The tester's script now finds 50 of 50 events.
