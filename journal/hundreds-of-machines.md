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

## After the fixes

Commit 6a73a7b9 has the fixes of [N1590](bugs/N1590-waiting-shards-are-cut.md) and [N1591](bugs/N1591-leader-changes-every-second.md). Most changes of leader had been elections, and not hand-overs.
These runs were on other machines of the same kind.

| Load | Result |
|---|---|
| 5.12M/s from 12,800 sources, from a cold start | **Still collapsed**, and was stopped unchecked. The first cut came after 1 s, and the lag levelled at 29 s. From 67 s on, one primary of the verdict log after another fell silent, dozens of ranges were cut, and no alert came. Probably emitters had overflowed, and the suspects swamped that log ([H10](bugs/H10-three-times-capacity.md)) |
| 1.7M/s from 6,400 sources, from a cold start, for 70 s | All 6,669 verdicts were right, and none inconclusive. p99 was 3.0 s |
| 5.12M/s from 12,800 sources, on the nodes that this had warmed, for 150 s after 60 | **Kept up, but failed its check.** All 20,089 violations were reported, and none was false. But 24 verdicts were inconclusive, though nothing was lost |

In the last run, alerts were up to 17 s late after the jump in load, and the cluster had caught up after 110 s. That gave a p99 of 5.7 s. From then on, the latest alert of each 5 s took 1.1 to 2.7 s.
Two machines lost power in that time, and neither was a lane's primary. There were 541M instances, at 7.9 CPU-s per million.
The inconclusive verdicts that we read were for `crowded` gaps in the load's first second, when the hot range was not yet cut.

**So 256 small machines can carry 5.12M events/s, but not from a cold start, and not within 2 s.** What is left to try: voters that run no shards, a hot range that is cut into enough pieces at once,
and nodes that have compiled the event path before they take load.
