# N6251: a node lost during a backlog could fill the other disks for good

State: fixed

**Found by** `bench --profile overload` on disks of 11 GB, with a node killed.

**How it showed.** Nothing was accepted from a minute after the kill to the end of the run, and `status` said that a node had no room.

**Cause.** Lanes stop taking a backlog at 2 GiB, and any event at 256 MiB. But the survivors then copy the lost node's share of that backlog, and nothing bounded that. It took the room of the checkpoints, without which no log is trimmed.
The simulator shows this. That it is all that happened in the run is not proved, since instances grew there too.

**Fix.** The copying waits while under 128 MiB are left beyond the room for checkpoints. New events wait before it does. [N7300](N7300-a-lost-nodes-copies-stop-events.md) has since turned that order round, and keeps room from the start.

| Option | Why not |
|---|---|
| Keep room for a lost node's share from the start | It takes a third from every backlog, and needs each node to report the size of its logs. The copying would still need a bound for two losses |

**Cost.** On disks that full, part of the backlog has one copy until it has been checked and trimmed.

**Test.** `SmallDisksTest.copyingALostNodesBacklogLeavesRoomForCheckpoints` failed before: nothing was ever trimmed.
