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
