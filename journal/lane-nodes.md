# Lane nodes: the shape of a large cluster

## The problem

On [64 machines](sixty-four-machines.md) a failover took 4.1 to 8.5 s, though the protocol needs 1.5. Each machine's samples showed why.

| A one-core machine behind a tunnel | Of its time |
|---|---|
| Is full at | About 70%. Its host withholds the rest |
| A lane's primary, with 400 sources and no events | 36% |
| The same, with 40,000 events/s | 45%, of which the process has 12 |
| A node with shards, which also held the backups | 35% |
| That node, once it had inherited a lane | No idle time for 25 s, with a tenth for the compiler |

So one small message costs about 0.2 ms at each end, 25 times what `Shedder` assumed, and the heir simply had more work than time. That was the largest part of a failover.
The same wrong price made the leveller move hundreds of quiet sources onto one node, to make up for two busy ones. That node was full for 20 s of the cold start.

## Options

| Option | |
|---|---|
| Backups on nodes of their own | Run earlier, and collapsed. It halves the primaries, so each lane is too large for any heir, and the heir's code is cold |
| Both copies feed, one twin each | Not built. Sources are four fifths of a primary's packets, so it would take a tenth off. Routing twice adds about 9% to the main job's CPU, and subscriptions go to both copies |
| Every node has lanes and shards | By arithmetic, each of 935 nodes would handle 5,600 messages a second, and has time for 3,500 |
| **Lane nodes: two lanes each, backed up on two other lane nodes** | Chosen. An heir gains half as many sources again. It already runs that code, and already sends to every shard |
| Three or more lanes each | Not run. Each lane costs its own entries and syncs, and every shard works for each lane at each tick |

Two lanes cost no more packets than one, since on one core they share a loop, and a link is written once the loop has done its round. Subscriptions fall due together for the same reason.

**How many.** With M lane nodes and H nodes with shards, each pair exchanges 3 messages a second at the longest tick. At 10M events/s from 100,000 sources, lanes need about 100 cores and shards 45.
Keeping both kinds under half of a machine gives M near 330 and H near 230. So M is two thirds of the nodes, up to 11 times their root, and there are at most 128 shards at first. Of 1,000 machines, a third are then spare. Using them would make every other node busier.

## Levelling by real time

A node reads how its cores were used from `/proc/stat`, for the cores that it may run on. Only time outside any program is put down to lanes, so a neighbour's computing adds none.
Small clusters still level by the estimate: their nodes also run shards, and have nowhere to send the load. They [stretch their sources' period](six-machines.md) instead.

On 64 machines, hosts withheld 30 to 65% from some machines for half a minute at a time. Those shed nearly all their sources, as meant. But one fast machine collected half as many again as the rest, which its heirs could not have carried. Takers now stop at 1.25 times the mean.

**A wrong guess.** I thought that moving sources would do, and that moving a primary was dear. On 282 machines some five lane nodes at a time were full with 90 sources each, since sending to 92 nodes is a fixed cost.
Meanwhile a planned move left its lane at most 0.5 to 1.2 s behind, where 0.6 is usual. So we let logs leave such a machine. That rule [never came to rest](bugs/N6452-lane-moves-starve-the-balancer.md), and was taken out again.

## What a failover's time is made of

A new primary logs its own part. These are six takeovers after three faults on 64 machines.

| Part | Five of them | The one whose heir had no idle time |
|---|---|---|
| Behind when it took over: the sources' period, 0.75 s to be sure of the silence, and the controller | 1.2 to 1.5 s | 1.9 s |
| Until its sources were back | 0.1 to 0.7 s | 0.35 s |
| Until it was level, which includes 0.5 s for sources born meanwhile | 0.4 to 1.5 s | 1.6 s |
| Furthest behind | 1.5 to 2.5 s | 3.3 s |

Feed, shard and verdict log add about 0.3 s. The largest part is now the wait to be sure. It stays: a machine that was only full was taken for silent even so, at the cold start.

## The leader and the voters

At 282 nodes the leader had no idle time before any load, and changed 27 times in 150 s. A failover then waited 2.5 s for its commit.

| Exchanges a second | Was | Now |
|---|---|---|
| Clock probes, at the leader | 660 | In the heartbeat's packet. A node that has stalled probes at once |
| Heartbeats | 282 | 282 |
| The lanes' samples of routes | 730 messages | With the heartbeat, unless the load has jumped |
| Asking for revoked tokens, at each voter | 282 | The leader is spared |
| Lanes asking whether they are in touch, at four voters | 460 | None while they hear most nodes with shards |

These were changed together. The leader then had 30 to 65% idle, and did not change under load. Sources' median clock error was 7 to 19 ms by load machine, where 64 machines had given 5 at most. How much of that is the rarer probes was not separated from the hosts' noise.

[Later runs](where-the-time-goes-on-machines.md) changed these numbers to 14 times the root and 96 shards. Lanes now [ask one voter](bugs/N6750-both-sides-of-a-split-in-touch.md), since hearing the shards was unsound.
