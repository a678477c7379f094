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

## Again: 300 machines, as a model of 1,000

A thousand machines are to carry 10M events/s, counting those that play it. With [lane nodes](lane-nodes.md), do 300 carry 3M/s from 30,000 sources for five minutes, at a p99 of 2 s, while one is lost each minute?
From 320 lanes on, the feeds' tick is the 500 ms that 1,000 will have, and above 256 machines links go cold. Sixty-four show neither, nor what the hot range, the voters and the verdict log take at this rate.

282 machines of one core, and 18 of three for the load, with TLS and `--profile no-total`. Each column is one run from cold, on other machines.

| | Commit 46af185e, for 130 s | Commit da8b6fe7, with the [leader relieved](bugs/N6451-leader-of-hundreds-is-swamped.md), for 360 s |
|---|---|---|
| Steal on a lane node | About 1% | 7 to 11%, and 35 to 55% on some five at a time |
| Changes of leader while starting | 27 in 150 s | 3 in 30 s |
| Cold start | 10 s, and within 2.2 s after 25 s | 18 s |
| The latest alert of each 5 s, without a fault | 1.5 to 2.1 s | 2.3 to 6.7 s |
| Losses | A lane node: 4.5 s, of which 2.5 at the leader | Three lane nodes and two with shards, one a minute. The lanes that we read were up to 2.2 s behind. Alerts were up to 12 s late after the second node with shards |
| p50 and p99 after 60 s | About 1.2 s, and not summed | 2.3 s and 9.5 s |
| CPU-s per million | About 10 | 16.3 |
| Verdicts | Unchecked: the results were fetched before the parts had written them | All 33,903 right, none inconclusive |

**The second run missed 2 s by far, on worse hosts.** Its overloaded lane nodes were no longer called slow, and nothing else moved their logs, so every alert waited for them. The balancer made 96 moves among unequal machines, and each has every lane route its log again.
On seven machines or more the rehearsal had failed, since its sources did not connect in 20 s, and most of those were among the busiest later. The 12 s were not traced. Most likely the lost copy's twin was one that trailed.

The hot range was cut once in the first run, and was not the limit in either.

### A third run

Commit c61fa04f, in which logs leave overloaded machines and copies move only for a need. The same load and five losses, on other machines, with 7 to 13% of steal.

**It collapsed, and no verdict was checked.** The cold start left it 21 s behind, which grew to 43 s by 190 s. At 219 s the balancer cut some 30 ranges at once, and alerts were then 100 to 147 s late. The parts had not finished 40 s after the load's end.
The lanes themselves kept up. [N6452](bugs/N6452-lane-moves-starve-the-balancer.md) has the likely cause: the new rule moved a lane every second, and that kept the balancer from relieving the shards' slow machines.

So the fix for the second run made things worse. **Three hundred machines do not hold 2 s yet, and 1,000 should not be tried until they do.**

## Eight like machines

What does an event cost on eight one-core machines at the same load each, which is 85,000 events/s from 850 sources? Only the same kind of machine can give the figure that hundreds are compared with.
They run beside repeats of the runs on six and 64 machines, to see whether the merged code, and larger disks for the six, meet those targets.

Commit c61fa04f, one run of 150 s after 60: all 19,888 verdicts were right, the latest alert took 1.1 s, and an event cost **17.6 CPU-s per million**. The second run on 282 machines had cost 16.3, which is 0.92 times that, on an earlier commit and other hosts.
At so little load each, most of both figures is a node's fixed cost. The eight also checked 17 times as many alerts for an event, since the benchmark plants about as many a second at any rate.

[Later runs](where-the-time-goes-on-machines.md) held on 289 and 500 machines.
