# Six machines carry the main job, on quiet hosts

**They carried it from cold in three runs of five, and were 20 to 70 s late in the last two,** whose hosts withheld about two cores from half of the machines. Those two are the only runs of 65c82cbc. No verdict was wrong in any.

## The questions

[Six machines](six-machines.md) had never carried 2M events/s from 40,000 sources. One machine cannot tell why. It has no tunnel, no jitter between hosts, and too few cores for six nodes and their load.
Each question was written down before its run.

1. What do six do now, from cold? Which node is called slow, which lanes and ranges move, and which packets does the load add to those of idle sources?
2. Do [moves that wait until they pay](payback.md) keep a pause and a kill short? How many fewer frames does the [new slack](tentative-frames.md#the-slack-follows-the-jitter) send twice?
3. When one machine has lost its lanes and then another is killed, do fewer frames and the move of one lane keep the heirs' tunnels from jamming? How long does a large node that really loses packets keep its lanes?
4. Six hold, so where is the next limit? Do 64 machines of one core, which have other ticks, paces and placement, recover from a loss each minute and a pause as six do? If they do, what gives way first at two and a half times the load?
5. With all of the fixes, and at full state: where does the time go on six?
6. That run fell behind, on hosts that withheld far more than before. Was that the hosts, or a change since run 3? The same build and faults on other hosts can tell. Both runs count.
7. Those hosts were as busy. So does run 3's build do better on the very same machines, from cold?

## The machines

Runs 1 to 3 and 5 to 7 each had six virtual machines of **eight** cores and 32 GiB. Each node was pinned to four of them, with `--memory 15g`, TLS and 20,000 open files. Ten machines of four cores played the load.
The network is tunnelled, with round trips of 2 ms or more. The tunnel was not pinned, and takes about a core. So these are nodes of four cores, and not the machines of four cores that fell behind before, which were not tried again.

Each but the last had other hosts, which are shared, and whose processors differ by up to twofold. **Each figure is from one run.** Runs 1 to 3 had temporary counters.

## Three runs on the way

| | 1: 6464c5bd | 2: 47ba57f7 | 3: 152e83e9 |
|---|---|---|---|
| New in it | | Moves that pay, an even start, the slack for half of the sources, and the first fixes of feeds and credit | Fewer frames in a jam, the move of one late lane, and more of those fixes |
| Lanes' connections on a node at first | 10,100 to 16,500 | 13,100 to 13,500 | 13,200 to 13,400 |
| The latest alert from cold | 4.4 s, and over 2 s until 75 s. One machine of the load had half of its time withheld | 2.1 s | 1.4 s |
| Calm: the latest alert of most 5 s | 0.9 to 1.3 s | 0.9 to 1.5 s | 1.0 to 1.4 s |
| A host withholds 2 to 3 of a machine's cores | Only in the pause, below | For 8 s: 3.9 s, and nothing moved. Again 5 s later: evicted when alerts were 7 s late, and they reached 18 s | For 10 s: 7.1 s, and nothing moved |
| A machine loses 5% of its packets for 6 s | | | 1.8 s, and nothing moved |
| One loses 20% for 20 s | | | Evicted after 9.5 s. Alerts reached 9.6 s |
| A pause of 10 s: leaders level after | 15 s. A node was evicted | 20 s at the median range, and over 30 for the last. Two nodes led three lanes. Two were suspects for 7 s, and none was evicted | **11 s**, at a quarter of the state. Nothing moved |
| A kill, after an eviction | Its heir was evicted too. 21 s late until the end | An heir with four lanes jammed. 10 to 29 s late until the end | It had three lanes. 6.3 s, and prompt after 15 s. 50 s later a starved node was evicted, onto nodes without the open files, and alerts reached 20 s |
| Verdicts | None wrong of 34,254. But `bench` gave up on the hot account's last step, whose [races](races.md) took 150 s | All 37,009 right | All 25,505 right |

Run 1 already carried the load, so that is not the gain of the changes here. The release had fallen behind for good on such machines.

## The last build, on busy hosts

Both runs are `bench --warmup 210 --seconds 210 --seed 81006` at 65c82cbc, with a pause of 10 s at 270 s and a kill at 340. **Neither had a calm to measure at full state, and both were behind before the pause.**

| | 5: 65c82cbc | 6: 65c82cbc | 7: 152e83e9, on run 6's machines, for 70 s |
|---|---|---|---|
| Withheld, of a machine's eight cores | Under 1 from 70 to 130 s. Then 1.0 to 3.4 on all six | 1.7 to 2.0 on three, even before the load | 2.0 to 3.0 on four, even before the load |
| The latest alert from cold | 4.6 s | 44 s, and under 3 s after 95 | 22 s, and 6.8 at the end |
| Then, before any fault | 1.2 to 1.8 s in most of 65 to 130 s. From 145 s on, 5 to 27 s | Up to 73 s | |
| Measured time: a typical alert, and p99 | 22 s, 94 s | 18 s, 46 s | |
| Nodes evicted; logs that left a slow disk | 4; 14 | 6; 4 | None, but two were taken for silent in the first 4 s |
| Verdicts, with no event dropped | All 39,715 right | All 40,023 right | One part of ten had not reported when the machines were given back. The others' 5,937 were right |

The build that had been within 1.4 s on quiet hosts was 22 s late on these. So the hosts are enough to explain the two runs. That does not rule out a loss since 152e83e9, and **65c82cbc has not been seen on quiet machines**.

They showed three faults. Lanes are still moved onto machines that are as starved ([N8103](bugs/N8103-lanes-move-among-starved-machines.md)). Many twins give up their state at once ([N8104](bugs/N8104-twins-give-up-their-state-together.md)).
And a lane's longer period was counted against its nodes ([N8105](bugs/N8105-a-longer-period-counted-as-delay.md)).

## Where the time goes

Each column is the only run that had the phase undisturbed. A cell of cores is the median machine's and then the highest, of a node's four.

| | Cold, run 3 | Calm at full state, run 2 | The 11 s after the pause, run 3 | The 15 s after the kill, run 3 | 210 to 269 s, run 5 |
|---|---|---|---|---|---|
| Took | Typical alert 0.77 s, slowest 1% 1.1 | 0.75 s, 1.2 | Leaders level after 11 s | Latest alert 6.3 s | 16 s, 45 |
| The limit | 0.56 s: a period, half a tick and the hops | The same | 5.4 s: 20M events on top of 2M a second, at the calm 4.2 CPU-s per million, on 24 cores | 1.3 s: that, and the time to notice | 0.56 s |
| Lanes: half, 90%, the last | 0.63, 0.66, 0.67 s behind | 0.62, 0.64, 0.65 | All level 7 to 11 s after it | Heirs level after 2.2, 2.9 and 4.2 s | 3.3, 8.5, 10.5 s behind |
| Copies: half, 90%, the last | 0.80, 0.88, 0.91 s behind | 0.76, 0.84, 0.85 | On time after 10, 22 and 23 s | | 18 s, 147, never |
| Computing | 1.35, 1.40 | 1.16, 1.27 | 1.52, 1.56 | 1.83, 1.93 | 1.69, 2.01 |
| In the kernel: sockets and files | 0.40, 0.45 | 0.24, 0.28 | 0.37, 0.41 | 0.45, 0.47 | 0.40, 0.52 |
| Of those two, shards | 0.67, 0.78 | 0.61, 0.74 | 0.56, 0.65 | 0.80, 1.00 | 0.61, 0.83 |
| Of those two, lanes | 0.48, 0.54 | 0.44, 0.64 | 0.78, 0.86 | 0.88, 1.05 | 0.71, 1.16 |
| Of those two, TLS handshakes | 0 | 0 | 0 | 0.15, 0.35 | 0.15, 0.26 |
| Waiting for the disk | 0.04, 0.05 | 0.05, 0.07 | 0.03, 0.05 | 0.03, 0.09 | 0.05, 0.06 |
| Withheld by the host | 0.03, 0.04 | 0.08, 0.35 | 0.02, 0.05 | 0.04, 0.26 | 0.69, 1.59 |
| Idle | 1.71, 1.89 | 1.98, 2.81 | 1.62, 1.74 | 1.30, 2.11 | 1.05, 1.86 |
| Why the last were last | The hot range's twin, while code was cold | Nothing stood out | Paused twins. Before that, nothing was judged for 3 s, and then rounds of credit filled the tunnels | The heir whose host was busiest | Lanes piled up on starved machines, whose tunnels lost 1,000 to 2,400 packets a second |

The rest of the four is the tunnel's. In calm 0.53 s of an alert is the sources' period. In every phase a quarter of the cores or more are idle, so **what stands in the way is packets and waiting, and not computing**.

## Packets are the limit of a node's lanes

| A node's packets a second, each way | |
|---|---|
| 6,700 idle sources | 17,500. A source sends 2 frames and is answered 0.4 times, and TCP acknowledges each |
| Links between nodes | 1,000 to 2,000 |
| Under load, with 1.5 ms of slack | 22,000 to 26,000, so the load adds a third, and no longer doubles them |
| Under load, with the new slack | 21,000 to 22,000 |
| Three lanes, and four | 32,000 and 44,000 |
| Where the tunnel starts to lose them | About 50,000, or 30,000 while the host withholds two cores |

In run 2 half of the sources had each slack, on the same lanes. With the old one 7 to 18% of tentative frames were refused in calm, and with the new one 2 to 7%. On heirs after the kill it was 34 to 58%, against 7 to 22%.

**A jam feeds itself.** A lost frame is sent again after 200 ms or more, so among thousands of sources some are always seconds overdue, and every rule waits. Slow readings of the clock are also retried: questions for the time rose from 500 a second to 5,000.
A lane already asked for fewer frames when packets filled its node's cores. That never applied here, since those cores were a third idle.

So a lane now goes by the effect. If one in twenty of its tentative frames comes 10 ms late, while overdue sources hold a rule back by half a second, twice in a row, its sources send once a second. That costs half a second, when alerts are later than that already.
It goes back by 250 ms after 20 s, and waits twice as long after each relapse. A lane with a backlog does not count, since its credit paces it, and a longer period would outlast the catch-up.
In run 3 a node with three such lanes had 22,000 packets a second, and not 32,000. A silent source sends no late frames, so it slows nobody else.

**Tried in thought, and left.** TCP's acknowledgements are half of the packets, and Linux delays none for longer than 200 ms. A source whose last reading was slow asks before it sends, which is never fewer packets for a small frame. But most of those questions are retries that its bounds need anyway.

## Sixty-four machines

64 machines of one core and 4 GiB, with TLS, and 16 of three cores for the load. Commit fc65634f, from cold, with 12,800 sources and `--profile no-total`. Both runs had the same machines.

| | 1.28M events/s for 320 s | 3.2M for 115 s |
|---|---|---|
| The latest alert from cold | 1.4 s, and 2.9 once at 25 s | 6.3 s, with five cuts |
| Calm: a typical alert | 0.85 s | 0.92 s |
| Idle: machines with lanes, and with shards | 50%, 67% | 35%, 46% |
| The latest alert after a loss | A lane node 2.5 s, one with shards 1.6, the leader 1.3, a lane node 2.3. Each lost its power. Earlier lane nodes took [2.3 to 4.5 s](where-the-time-goes-on-machines.md) | A lane node was killed: 3.0 s |
| A pause of 10 s | Half of the copies were on time after 10 s, and 90% after 11. Nothing moved for 40 s | **It lost ground**, and was 34 s late at the end |
| Other moves | One node with 42% of steal was evicted, at no cost to alerts. Three rebuilds, and four moves of lanes | Two lanes and five copies before the pause, and 13 steps of shards after it |
| Verdicts | All 30,255 right | 9.1M events were dropped, so 93,476 were inconclusive and the run failed. None was false or missing |

**The next limit is a stall that outlasts the sources' buffers.** At 3.2M events/s, 32 sources emit 50,000 a second each, and 32 MiB hold 9 s of that. By arithmetic, the pause and its first 5 s account for all the drops.
A cluster that is two thirds busy then does not gain ([N8102](bugs/N8102-shards-in-doubt-are-moved-and-cut.md)).
