# Links that a failover needs, and voters that only vote

## The problem

A link opens with its first message, at the price of a TLS handshake. On the tunnelled machines that we test on, a pair of hosts that has been silent for 30 s may also need seconds for its next packet.
Only the links from shards to a lane's backup were kept open, by a word every 45 s. In the simulator, with a penalty of 2 s for a cold pair on 300 nodes, two of five failovers delayed alerts by about 5.5 s.

Meanwhile every secured node asked three *random* others for revoked tokens at each heartbeat, which in time links every pair of nodes.

## Options

| Option | |
|---|---|
| A keep-alive on every open link, in the transport | It cannot open a link that was never used, and keeps those of a `status` call or an old move for ever |
| Each actor keeps its own future peers warm | That was the old way. Five actors would each need a timer, and the spares and the verdict log had been forgotten |
| **The agent works the links out from the map, and greets each every 10 s** | Chosen. `WarmLinks` replaces `BackupLinks` |

| Link | Needed when |
|---|---|
| Nodes with copies, and each lane's backup | It becomes the primary |
| A log's holders, and its candidates | A new pair is probed and prepared |
| Every node, and the verdict log's holders | The first alert after a quiet time, or after a failover |
| Every node, and each voter | Another voter leads |
| A node, and the next three | It times its links against theirs |
| The leader's relays, and their groups | A failover's map is pushed. The leader pushes an empty one after 10 s of quiet |

Other nodes are now asked about tokens only if most voters have not answered within 500 ms. In a large cluster, a node that doubts a link compares it with those to its three neighbours, and not with the voters'. Each doubt is ten pings a second,
and on 32 starved nodes they had grown to a quarter of all messages, all aimed at three nodes.

**Cost.** On 96 idle simulated nodes, greetings are 2.7% of all messages. `GrowthTest` demands that no failover of a lane or of the verdict log uses a pair that was silent for 12 s.

## Voters

On 256 machines the controller had changed its leader 48 times in one run, since voters ran shards and had no idle CPU. From 48 members on, voters now hold no shards and no logs, unless fewer than 24 nodes are available.
The work leaves by the paths that a drain takes. A new voter is chosen among nodes without an open log, since only the move of a log holds alerts up. At 48 nodes that gives up a tenth of the machines, and at 1,000 half a percent.
