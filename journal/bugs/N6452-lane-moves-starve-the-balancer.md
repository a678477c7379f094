# N6452: every alert of a large cluster waits for its most starved machine

State: partly fixed

**Found by** a run on [300 machines](../hundreds-of-machines.md), at 3M events/s. Some five lane nodes at a time lost 35 to 55% to their hosts, and had no idle time. Every verdict was right, but p99 was 9.5 s.
Moving their sources does not help, since sending to every shard is a fixed cost, and a busy machine is [no longer called slow](N6450-busy-primaries-are-called-slow.md).

**What failed.** [A patch](../lane-nodes/overloaded-machines.patch) moves logs off such machines, and copies only for a need. It was taken out again after one run each on 64 and [300 machines](../hundreds-of-machines.md#a-third-run). On the latter, alerts fell from 20 s behind to over 100 s, while the usual machine was half idle. The run was stopped unchecked.

The likely reasons, by reading and from the logs. The hosts differed too, and other changes had been merged.

1. Lanes moved 408 times in 360 s. That is about what `OverloadedMachines` allows at most, so it never came to rest. Each eviction gives two other nodes a third lane, and without spare nodes those are the next to be overloaded.
2. `MoveRateLimit` allows no step for 8 s after any log has moved. So in the first 215 s one copy was moved, where the run before had moved some 55.
3. Eight nodes with shards had next to no idle time. Five had lost 38 to 49% to their hosts. All copies were level with each other, and feeds go at the pace of the slowest that leads, so those few set the pace for all.

**Cause,** as [stage logs on 289 machines](../where-the-time-goes-on-machines.md) then showed it. Most starved machines keep up. Those that did not had [failed to rehearse](N6752-slow-machines-skip-their-rehearsal.md), or were being [sent handshakes](N6751-handshakes-hold-every-rule.md).
And one fell silent, lost its lanes, looked like the idlest node of all, and was given a lane again, three times in a minute.

**Fix.** In a large cluster, a node that loses a log unasked is doubted like a slow one: for 3 minutes, and twice as long each time. Nodes with shards take no lane node's place while 85% are left, and keep their copies under 35% of load.

**Test.** `LaneNodesTest`.

**Left.** A starved machine keeps its lanes until it falls silent or is called slow, which is that test's expected failure. On 500 machines the last lane typically had a moment sent after 1.3 s, and at the slowest 1% after 2.7.
The patch no longer applies as it is. If it is tried again, it should avoid at most a twentieth of the lane nodes, and go by a lane's own lag.
