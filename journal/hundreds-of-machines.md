# The main job on 256 and 1,000 machines

## The question

[64 machines](sixty-four-machines.md) keep up with 1.28M events/s. Every alert waits for every lane, so the worst of many machines sets the latency, and the simulator charges nothing for CPU or packets.
Do 256 machines keep up with 5.12M events/s, and what does a lost machine cost there? If they do, do 1,000 form a cluster and carry that load while one is lost every minute?

## Method

256 virtual machines of one core and 4 GiB, with TLS, and 64 of two cores for the load, which was `bench --rate 5120000 --profile no-total` from a cold start.
The network is tunnelled, which takes each machine's own core. Some machines lost up to half of their core to their hosts. Each row is one run.

## Results

| Commit | Sources | Result |
|---|---|---|
| 1d1d7274 | 51,200 | **Collapsed.** No alert came after 90 s. By the end, 256 copies had become 743, and the controller had changed its leader 48 times |
| cba8d1bb | 12,800 | **Collapsed.** It was 90 s behind after 120 s, and had some 850 copies soon after |

Both were stopped with no verdict checked. Machines were cut off only late in the first, long after it had collapsed. **1,000 machines were not tried, since 256 do not hold.**
An [earlier build](large-clusters.md#results), whose sources shared their senders, had carried this rate at a p99 of 1.9 s, so this is a regression.

Our first guess was that the packets of 51,200 sources were to blame. The second run, with a quarter of them, disproved that. Its logs show this order of events:

| Seconds | Event |
|---|---|
| 5 | The leader is called [slow](slow-nodes.md), and hands over twice. Voters also run shards, and have little or no idle CPU |
| 27 | The hot account's range is cut for the first time, and only in two. The cluster is already 16 s behind |
| 32 to 48 | Some 40 other copies are moved, to even out the nodes |
| 50, 58 | The hot range, which now needs 2.55 cores, is cut in five, and a piece again |
| 90 to 104 | The leader changes seven times |
| 120 to 160 | Nearly every range is cut in three to eight. Their threads take about 0.1 of a core, but event time hardly moves, so their CPU for each second of events counts as a core or more |

Most machines were about half idle throughout. So the cluster had the CPU, and the controller's own reactions kept it from catching up.
