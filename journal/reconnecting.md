# When 10,000 sources reconnect

## The problem

In one full-size run on four nodes, a kill left some sources without an answer for 15 s, and every rule waited for them.
Another run recovered in 2.6 s. The first run's logs were not kept, so we ran the same 40,000 sources at a lower rate, and
watched the accept queues, the kernel's counters and each thread's CPU. We found two causes. The first can stall for any
length of time, and is the likelier, but we cannot prove which that run met.

## Both lanes went to one survivor

A lane's backup becomes its primary. Nothing kept the two lanes of a node from having the same backup, and a cluster that
grows while sources connect often ends so. That survivor then had 20,000 sources for 18,000 open files. It refused the
rest, which tried again 8,000 times a second and overflowed its accept queue. The balancer moves a lane only after 55 s of
calm, and not at all while copies lag, as they now did.

| Option | |
|---|---|
| Choose the new primary by load, during the failover | Not built. A log's copy does not know other nodes' connections, and a third node would have to replay first |
| Three lanes a node, so that each survivor gets one | Not built. Every lane costs frames all the time, and it helps only four nodes |
| **Spread the backups beforehand** | Kept. Moving a backup closes no connection |
| **Swap primary and backup when a node is overfull** | Kept, for what the first misses. The backup is known to be alive, while the emptiest node may be the dead one |

Trying to reproduce it showed a worse trap. A node that sources had filled refused HTTP as well, so no node could join to
relieve it. Sources now stop 500 connections short of other clients.

## The kernel's search for a port

Linux gives `connect` the even local ports, of which there are 14,116, and tries them all before an odd one.
[`Connects.java`](reconnecting/Connects.java) measures 20 µs a call up to 14,000 connections to one address, and 500 µs from
there on. Under load it was about 2 ms. A survivor with 15,000 sources from one host is past that point, and a process made
all its calls in one task, so none of its other sources was served meanwhile. Its own patience ran during that time.

Connections now open in turns of 5 ms, and while `connect` is slow a socket is bound first, which takes the odd ports. Binding
always would be simpler, but a bound port is lost to every other destination, and a host has only 28,232. Real applications,
on many hosts, never meet this; `bench` and `send` do.

A request to connect that a full queue drops is repeated by the kernel after 1 s. The emitter now repeats it after 250 ms.
We did not measure that alone, since no queue overflowed once the first cause was gone.

## Results

`bench --rate 300000 --sources 40000`, four nodes of one core each and five cores for the load. One run each.

| Version, and fault | Survivors' lanes | Accepting | Latest alert |
|---|---|---|---|
| Before; a pause | 4, 2, 2 | 18.9 s | 35.9 s, when the load ended |
| The emitter's changes alone; a pause | 3, 3, 2 | 1.7 s | 2.8 s |
| With backups spread; a pause | 3, 3, 2 | 2.0 s | 3.9 s |
| Before the room for HTTP; two nodes full, and two more try to join | | Never joined | |
| After; the same, and then a kill | | 1.7 s | 2.6 s |

With 3, 3 and 2 lanes, and three cores for the load, the old emitter took 2.3 and 2.6 s to be accepted.

## Wrong guesses

- That the accept queue was the cause. It overflowed only at a node that was already refusing sources.
- That a hello which comes too early is dropped. It gets the directory for an answer, and is repeated within 250 ms.
- That the search for a port explained all 15 s. With 17,000 sources on each survivor it cost just over a second.
- That nothing goes to a dead node. For the 3.5 s until it is marked down, it has no lanes and looks idle. In three runs
  of three, the balancer moved two or three shards to it. It now waits 8 s after any log has moved.
