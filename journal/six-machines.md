# The whole load on six machines

## The question

Four pinned nodes on one machine [carry 2M events/s](tallyfin-whole.md) from 40,000 sources. Loopback hides what 40,000 sources' packets cost a machine, and those runs measured only 30 s.
Do six machines of four cores carry that load for ten minutes at full state, and through the loss of one?

## Method

Six virtual machines of four cores and 16 GiB, with TLS, and twenty more for the load. Each row is one run of `bench --rate 2000000 --warmup 210 --seconds 600` from a cold start.
The network is tunnelled, and the tunnel's packets take each machine's own cores. The hosts are shared, and at times withhold CPU from a machine. Linux counts that as *steal*.

## Results at b22ef7f6

| Sources | Result |
|---|---|
| 40,000 | **Fell behind**, by 32 s after 90 s, and was stopped unchecked |
| 10,000 | Up to 14 s late until 75 s. Then p99 was about 1.0 s in each 5 s, with memory and disk flat, until 470 s. Then **it collapsed for good**: p99 117 s, 59 moves, and 173M events dropped by emitters. No verdict was false or missing |

| Seen | Cause |
|---|---|
| 40,000 idle sources took 1.3 of each machine's four cores in the tunnel and the kernel. All their events added 0.2 | Packets for each source, not bytes |
| The cold start lost 10 s while each machine had half a core or more idle | Copies scouted while sources were held back, and the collector's time was 85% system time, from first touches of memory |
| A node that was only busy was called slow. Its lanes moved, and their sources' handshakes took 0.3 of a core on each machine | See [slow nodes](slow-nodes.md) |
| At 470 s one machine lost 1.6 cores to steal. Its lanes were moved away, and 30 s later lanes and a shard were moved onto it again. That was repeated some twenty times, on two such machines | The balancer took CPU that a node did not use for CPU that it could have |
| Once copies were behind, the lanes' threads went from 0.27 to 0.6 of a core, at a lower rate | They read and route the log again for copies that lag |

Runs of 30 s on one machine had shown none of the last three.

## After the fixes

Nodes were given `--memory 15g`, so that they [back their heaps](after-a-kill.md) before the load. Commit 6a73a7b9 also has the fix of [N1592](bugs/N1592-lanes-return-to-a-slow-node.md).
These were other machines than above, so the gains cannot be told from the hosts' luck by these runs alone.

| Commit | Sources | Result |
|---|---|---|
| 1eaabc82 | 40,000 | **Fell behind**, by 45 s after 110 s, and was stopped unchecked |
| 6a73a7b9 | 40,000 | **Fell behind**, by 35 s after 105 s, and was stopped unchecked |
| 6a73a7b9 | 10,000 | **Carried** for 700 s after 210, with a node killed at 815 s. All 86,374 verdicts were right, and none inconclusive |

| The last run | |
|---|---|
| CPU | 3.2 CPU-s per million, without the tunnel's |
| Memory | 55.6 bytes an instance, and flat |
| Latest alert from cold | 1.5 s, where it had been 14 |
| Alert p99 | 2.1 s. In most periods of 5 s, the latest alert took 0.9 to 1.3 s |
| A machine was called slow, twice | The latest alerts took 2.8 and 3.8 s. The first machine got its lanes back after 3 minutes, once |
| After the kill | 1.5 s. That node had given up its lanes at 627 s, so this was no failover of a lane |
| Moves | 16 in the ten minutes, and then four rebuilds |

**So ten minutes at full state hold with 10,000 sources, and 40,000 do not fit on these machines.** With 40,000, about half of each machine goes to the tunnel and to steal. Handshakes went on throughout,
at 0.2 of a core, so sources were reconnecting, and we did not trace why. Fewer packets for each source is the next thing to try.

## Again: what do 40,000 sources' packets cost, and would half as many fit?

Loopback cannot tell, since a packet there costs a tenth of what it does in a tunnel. The same six machines are the smallest cluster that can. Nodes now [rehearse](rehearsal.md) first.

Commit cd1c989f, which does not yet have [the log as the only queue](log-as-queue.md). Ten machines of three cores played the load. One run each.

| Frames every | Result |
|---|---|
| 500 ms | **Fell behind** from the start, by 21 s after 30 s, and was stopped unchecked. Then nodes began to look silent to each other |
| 1 s | Void. The part that applies the rules called while the nodes were still rehearsing, so nothing was checked. The other nine parts' 36,000 sources ran |

| With all sources connected, and no events yet | 500 ms | 1 s |
|---|---|---|
| TCP segments a second for each source, in and out, by the kernel's total | 11.4 | 7.6 |
| A machine's user, system and interrupt time, in cores | 0.9 to 1.4 | 0.8 to 1.6 |
| The node's process, in cores | 0.3 to 0.5 | 0.3 to 0.6 |
| Steal, in cores | 0 to 2.4 | 0.4 to 2.0 |

Four of the six machines lost over a core to their hosts before any event was sent.
Under the load, the nodes' processes got 1.4 to 2.4 of the four cores.

**A wrong guess.** I took those 11.4 for over twice the 5 packets that a source causes on loopback, and blamed the network's jitter. This machine has no `netem`, so two nodes of two cores, with counters patched in, and one machine of load were asked.
With 3,000 sources, an idle one sent 2.1 frames a second and got 0.4 answers, as designed. The kernel still counted twice the segments that those explain, most likely because the tunnel is TCP too.
At 150,000 events/s, 7 to 35% of the tentative frames with records came too late for their 1.5 ms of slack, and were sent again. That is real, but adds at most a third to the frames.

**The heap had been given back.** In the second run, a full code cache started a marking cycle on both nodes whose logs we read, after which G1 shrank the heap from 2,348 MB to under 500. That undid [its warm-up](after-a-kill.md) just before the load.
In the first run, the collector took up to 0.47 of a core. Nodes now run with `MaxHeapFreeRatio=100`.

## Again: with the log as the queue, and fewer frames when packets fill a machine

A crowded lane whose machine has no idle time, and spends half of it outside any program, now stretches its sources' period from 500 ms to 1 s. Do six machines then carry 2M events/s from 40,000 sources, at a p99 of 2 s?
Loopback never gets there, since its packets cost a tenth as much.

Commit a13762e4, from cold, with ten machines of three cores for the load. One run, which was **stopped unchecked**.

| Seconds | Latest alert | |
|---|---|---|
| 0 to 35 | Up to 15 s | The machines had 5 to 15% idle |
| 40 to 85 | 3.3 to 5.9 s | About 18% idle, and 10% steal. Connected sources alone had taken 1.7 of the four cores |
| 90 to 105 | 2.3 to 2.6 s | |
| From 106 | 20 s and rising | The data folders had only 8 GiB, and were nearly full. Logs moved 15 times among disks that were all as full, and their sources with them |

So the machines now just keep up, where they had fallen 21 s behind in 30 s. What the longer period gives by itself was not measured. Such a load needs larger disks, since a node logs 40 MB a second between checkpoints that may be 2 minutes apart.

**Repeated at c61fa04f,** with the data on disks of 32 GiB, on other hosts with about 18% of steal. Alerts were 25 s late after 35 s, and 51 s after 85. The machines then worked that off, and from 165 s to the end at 210 the latest alerts took 3.1 to 6.8 s.
The parts had not reported 35 s later, so this run is **unchecked** too. The target of 2 s is missed.

[Two later runs](where-the-time-goes-on-machines.md) missed it too.

## Again: with the catch-up's fixes

[Six machines now carry it](six-machines-carry-it.md).
