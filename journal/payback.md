# Moves that pay for themselves

## The problem

Each reason for a move had a guard of its own, and none knew what the move would cost. Three runs on real machines, at 2M events/s from 40,000 sources, showed it.

| Run | The trouble | What was moved | What that cost |
|---|---|---|---|
| Six, from cold | One node was busy for 2.7 s | Its 8,000 sources, to machines that were as full | [It never caught up](where-the-time-goes-on-machines.md) |
| Twelve | A host withheld CPU from one machine for some seconds | Its lanes, and then 14 more steps | 100 s of late alerts, where a dead node cost 2.2 s |
| Six, at 6464c5bd | After a pause of 10 s, one node's pings were late. Its lanes were no later than the others | Four logs, 3 s after the pause | Its two lanes were level after 12 s, and the others after 7. Two heirs led three lanes from then on. One of them later lost packets in its tunnel, which cost alerts of 11 s |
| The same run | After a kill, an heir's pings were late. Its lanes were prompt | Seven logs, 5 s after the kill | The four nodes that were left ran out of open files, and kept sources out. Alerts had been 4 s late, and were 21 s late until the end |
| The same run | Twins were still catching up, or all rules waited for sources | Two backups, two copies of 1.1 GB, and a merge | Not separated |

## Options

| Option | |
|---|---|
| Call no node slow while the others are as busy | Busy is hard to see. On these machines the node's own cores were a third idle while its tunnel dropped packets. A rule like it already [exists](slow-nodes.md#busy-nodes-were-called-slow), and did not apply |
| Call no node slow in a catch-up or after a failover | A lossy node makes alerts late, which looks like a catch-up, so it would never be evicted. And it does nothing for a host's bad seconds in calm |
| Wait a fixed time | Too long for a node with ten sources, and too short for one with 13,000 connections |
| **A move waits until its reason has lasted as long as the move would take** | Chosen |

This is the answer to the problem of renting or buying. Whoever waits until the trouble has cost as much as the remedy pays at most twice what one who knew the future would.

## The design

`Payback` has the prices, and keeps three kinds of account.

| Move | Its price, in seconds | Paid by |
|---|---|---|
| All logs off a slow node | 4 ms for each connection of the lanes that it leads or backs, divided by its cores | 1 s for the late pings that made it a suspect, and a quarter of each second since. And in each second, by how much its lanes trail most others, up to 2 s, unless they are gaining |
| One lane off a node that leads more than its share | The same for that lane's connections, three times | Those seconds of trailing. So it comes before an eviction |
| A copy off a node that is behind | Its bytes and tiles, at 50 MB/s | The seconds in which a copy there has had a backlog, and not gained |
| Counting a node as smaller for twenty minutes | Half of its bytes, at the same rate | The seconds for which it has kept a copy short of CPU |
| A lane, a backup, a copy or a merge that only evens things out, and a cut that would only shorten a later catch-up | The same, and at least 8 s | Seconds on end with no late range and no catch-up |

No price is over 60 s. An eviction has that price if the other nodes lack the open files for every source and its standby. All three such evictions on [real machines](six-machines-carry-it.md) turned delays of 2 to 10 s into about 20.
An account loses a quarter of a second in each second without trouble, so a trouble that comes and goes is still met.
It replaces four tests of whether alerts are late, in the balancer and the spreaders. One of those had let backups move in a catch-up.

Such a cut also needs a range with 1.3 times the median's demand. Without that, noise cut ranges of an even load, which shortens nothing. And no range is halved for a node that is under 35% busy.

Repairs, drains, failovers and cuts of a range that is too large do not wait. Nor does a node with up to 250 connections a core, so small clusters behave as they did.
Placement never bears on a verdict, so none of this can make one wrong.

| A node of the main job, with 13,200 connections and 3.8 GB, in the balancer's model | Before | Now |
|---|---|---|
| Late pings, and lanes as prompt as the others | Evicted at once | After 49 s on end. So too if its lanes are of 0.4.0, and report no lag |
| Late pings, and the last to make up a stall of 13 s | At once | Not in that catch-up |
| Late pings, and lanes 2.4 s later than the others | At once | After 6 s |
| Short of CPU for 20 s | Three moves and a split | Nothing |
| Short of CPU for good | Relieved from 8 s on, [but not enough](bugs/N8101-memory-kept-work-on-a-starved-node.md) | From 40 s on |

In the simulator a primary with 2,500 sources stood still for 450 ms of each 550, for 5 s. Over four seeds the worst alert took 2.0 to 2.1 s whether it was evicted or not, so both ways miss the 2 s. Eviction opened 2,530 connections, and now none is opened.

**The cost.** A large node that really loses packets keeps its logs for some 6 s longer: 9.5 s on real machines, at a loss of 20%. A starved one keeps its copies for 30 s longer, while their twins cover for them.

**The prices are rough.** A node of four cores made about 500 handshakes a second, on half a core. Copies of 1.1 GB took 20 to 50 s to go live beside the load. A price that is wrong by half costs only that much of the wait.

**Wrong guesses.** I first made each further shrinking of a node wait for the whole price again, and a node that stayed starved was then relieved by one step in 40 s. And I expected alerts within 2 s in the simulator's test. The stalls alone cost more.

## An even start

A move that is never needed costs least. Four things had made a new cluster uneven.

| Seen | Cause | Now |
|---|---|---|
| Six nodes started together, and the layout was made on five | It waited for a second in which no node joined, but a member counts only once it is heard | It waits for that too, within the same five seconds |
| Ranges of two widths, and a node with four narrow ones | A cluster that grew halved its widest ranges | One that has no sources and no rows yet is laid out afresh |
| One node led three lanes and another one ([N6602](bugs/N6602-a-lane-moves-in-a-cold-start.md)). One held five lanes' connections and another three. A backup moved once sources had come | New logs went by cost, and were evened out by count some seconds later, with the verdict log counted as a lane | They are placed at once where the spreaders will leave them |
| A sixth node had no sources | Its lanes came after the sources. The others were then 1.2 times the mean, and sources move from 1.25 | From 1.12, while some lane has none |
