# Which end of a bad link is at fault

## The problem

A primary that lost a fifth of its packets heard its backup badly, and evicted it, and then the next. Alerts were 10 to 14 s late for as long as that lasted. Two nodes alone
cannot tell which of them is at fault.

## The design

When a log's partner stumbles, both nodes ping each other and three bystanders every 100 ms. The faulty one finds most of its links late, and the sound one only one. The leader calls a node slow
when it admits so and a sound node agrees. Its logs then leave, and it keeps its shards, which have twins. Nothing is sent while all is well.

## Wrong guesses

| Guess | What happened |
|---|---|
| Count missed pings | One long pause misses many, and is a failover's business. Rounds in which late answers arrive are counted instead: a pause gives one, and loss gives many |
| A node that stalls sees its own pings late | It sends none while it stands still. It has to count its own late ticks |
| The verdict comes before the failover does | On real processes the lossy primary evicted its backup first, and the worst alert was 9.3 s late. A copy whose node hears nobody well now waits 3 s |
| Up to a third of the nodes may be slow, and one that has been well for 5 s makes room for the next | Eight nodes and their load on four crowded cores were each slow in turn. Logs moved over 100 times in 3 minutes, sources never caught up with their lanes, and 41,385 events were refused as late. Now nothing moves if another node has been slow in the last 30 s |

## A slow leader

A failover is decided in a second, but must be committed through the leader. If that is the lossy node, it takes three or four more. The simulator then showed alerts 7.8 s late, of which 3 s were the
lane's own: after an outage of over 4 s it held its frontier for 3 s, for sources born meanwhile, and after a shorter one for 0.5 s. Emitters do not slow down at a stroke, so the wait now grows with the
outage, from 0.5 s at 4 s to 3 s at 6.5 s. The commit itself is as slow as it was: followers keep a leader that any of them still hears.

## Figures

Real processes on four busy cores, one run each.

| The primary | Worst alert |
|---|---|
| Loses 20% of its packets, and is the leader too | 4.4 s and 6.3 s in two runs. The aim of 3 s is missed |
| Loses 5% | 2.7 s. It was evicted after 8 s |
| Keeps stalling | 2.1 s |

## Busy nodes were called slow

A ping is late after 100 ms, which a node on crowded cores often is. In the simulator, pauses of 240 ms twice a second got a node evicted, though no alert was 1.5 s late. A late answer no longer counts against a node if either end's own tick
was late just then. A node's own stall counts from 400 ms between ticks, not 300.

On 64 one-core machines, four nodes were still called slow in the first 40 s of a load, with no fault. One primary lost two backups in a row, each with a higher ID than its own, which is how a bad link between two nodes is settled.
That rule took one delay of 600 ms for proof, such as a first handshake between busy nodes. The logs do not show whether that was the cause, but the simulator repeats it. The rule now needs several separate delays. That has not run on real machines.

## Packet loss, again

Links between nodes now ask Linux to resend after 100 ms, and not to double that. With a loss of 20%, one run each:

| The lossy node | Worst alert before | After |
|---|---|---|
| A primary | 3.1 s | 2.6 s |
| A primary that also leads | 4.4 and 6.3 s, above | 7.5 s |

Single runs of a random loss prove no gain, and the leader's case is still a miss. In one run before the change, the leader began to lose packets 31 s after another node had stopped. It was not evicted in the 18 s that this lasted, as the rule against a second slow node demands. Logs even moved to it, and p99 was 19 s.

**Tried and dropped:** the leader gives up its seat in the very map that calls it slow. Over 40 seeds with a loss of 25%, runs with an alert over 4 s fell from 17 to 11, but the worst rose from 8.1 to 14.8 s. There the controller
went through eight generations in 10 s while a lane waited for it. The likely cause is the lossy voter, which misses the election and starts recoveries that stop the others.

## The time limits

| Fault | What happens |
|---|---|
| A node is killed, paused, cut off or loses power | The other copy of each of its logs notices within 0.8 s, or 0.4 s if the host says that the process is gone, and goes on with a spare. Each of its shards has a twin that never stopped. Emitters [already have a connection](../docs/contributing/protocol.md#following-a-lane) to the new primary, and subscribers find it from any live address. Once the cluster has been calm for 8 s, lanes are spread evenly again |
| A node loses packets, or keeps stalling | Its logs' partners notice, and both ends ping each other and three bystanders. The node whose links are all late loses its logs, within about 3 s at a loss of 20%, or [later if it has many sources](payback.md), and `status` names it. It keeps its shards, and can take over logs again after 20 s without trouble. [Balancing waits longer](bugs/N1592-lanes-return-to-a-slow-node.md). If another node has been slow in the last 30 s, the cause is taken to be shared, and nothing moves. Each 20 nodes allow for one more. Waits for a core of under 0.3 s do not count |
| The node does not return | Its copies of logs are rebuilt on other nodes after about 4 s, and its shards after about 18 s. Each log copies at most 40 MB/s, so live traffic keeps the disk. A new copy of a shard works an eighth of the time while a live one on its node is short of CPU |
| Sources queue to reconnect at a node, as after a failover | None of that node's lanes blames a source for silence until the queue has gone |
| A survivor inherits more sources than it has open files for | Those that it turns away [go through other nodes](../docs/contributing/protocol.md#a-connection), and past 17,000 it hands a lane to that lane's backup. While those nodes are full too, `status` says so, and rules wait for the sources that are kept out, new ones too. To avoid this, the busy lanes of one node have their backups on different nodes |
| A slow disk | A log leaves a disk whose syncs take about 0.3 s or more, and over three times as long as its partner's, if a spare syncs within 0.1 s. Disks that are slow together are left alone |
| A full disk | A log leaves a disk with under 1 GiB free for one with over twice the room. Where there is none, emitters get backpressure. A node whose disk is full or hangs [loses its shards and its vote](../docs/operations.md#disks) too, so that it holds up no trim |

A log that loses only its backup keeps its primary, and so its emitters' connections. A change of
primary holds every alert for a moment, so a log is slow to suspect a node that is merely busy:

| The other copy | Is given | Doubled, up to 8 times as long |
|---|---|---|
| Is silent, and its host refuses connections | 0.2 s | Never |
| Is silent, and so is its node | 0.7 s | In a node's first 5 s with the log, or for each change of pair past two in 20 s |
| Is silent, but its node answers, or this node has found its own links slow | 3 s | In the first minute, and for each change of pair in the last minute |
| Syncs slowly | 1.2 s | In the first 5 s, and for each change of pair in the last minute |
