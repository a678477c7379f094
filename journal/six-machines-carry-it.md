# Six machines carry the main job

## The questions

[Six machines](six-machines.md) had never carried 2M events/s from 40,000 sources. One machine cannot tell why. It has no tunnel, no jitter between hosts, and too few cores for six nodes and their load.
Each question was written down before its run.

1. What do six do now, from cold? Which node is called slow, which lanes and ranges move, and which packets does the load add to those of idle sources?
2. Do [moves that wait until they pay](payback.md) keep a pause and a kill short? How many fewer frames does the [new slack](tentative-frames.md#the-slack-follows-the-jitter) send twice?
3. When one machine has lost its lanes and then another is killed, do fewer frames and the move of one lane keep the heirs' tunnels from jamming? How long does a large node that really loses packets keep its lanes?
4. Six hold, so where is the next limit? Do 64 machines of one core, which have other ticks, paces and placement, recover from a loss each minute and a pause as six do? If they do, what gives way first at two and a half times the load?
5. With all of the fixes, and at full state: where does the time go on six?
6. That run fell behind, on hosts that withheld far more than before. Was that the hosts, or a change since run 3? The same build and faults on other hosts can tell. Both runs count.

## The machines

Runs 1, 2, 3 and 5 each had six virtual machines of **eight** cores and 32 GiB. Each node was pinned to four of them, with `--memory 15g`, TLS and 20,000 open files. Ten machines of four cores played the load.
The network is tunnelled, with round trips of 2 ms or more. The tunnel was not pinned, and takes about a core. So these are nodes of four cores, and not the machines of four cores that fell behind before, which were not tried again.

Each run had other hosts, which are shared, and whose processors differ by up to twofold. **Each figure is from one run.** Runs 1 to 3 had temporary counters.

## Three runs on the way

| | 1: 6464c5bd | 2: 47ba57f7 | 3: 152e83e9 |
|---|---|---|---|
| New in it | | Moves that pay, an even start, the slack for half of the sources, and the first fixes of feeds and credit | Fewer frames in a jam, the move of one late lane, and more of those fixes |
| Lanes' connections on a node at first | 10,100 to 16,500 | 13,100 to 13,500 | 13,200 to 13,400 |
| The latest alert from cold | 4.4 s, and over 2 s until 75 s. One machine of the load had half of its time withheld | 1.8 s | 1.1 s |
| Calm: the latest alert of most 5 s | 0.9 to 1.3 s | 0.8 to 1.3 s | 0.9 to 1.4 s |
| A host withholds 2 to 3 of a machine's cores | Only in the pause, below | For 8 s: 3.6 s, and nothing moved. Again 5 s later: evicted when alerts were 7 s late, and they reached 15 s | For 10 s: 6.9 s, and nothing moved |
| A machine loses 5% of its packets for 6 s | | | 1.6 s, and nothing moved |
| One loses 20% for 20 s | | | Evicted after 9.5 s. Alerts reached 8.7 s |
| A pause of 10 s: leaders level after | 15 s. A node was evicted | 20 s at the median range, and over 30 for the last. Two nodes led three lanes. Two were suspects for 7 s, and none was evicted | **11 s**, at a quarter of the state. Nothing moved |
| A kill, after an eviction | Its heir was evicted too. 21 s late until the end | An heir with four lanes jammed. 10 to 28 s late until the end | It had three lanes. 6.0 s, and prompt after 15 s. 50 s later a starved node was evicted, onto nodes without the open files, and alerts reached 20 s |
| Verdicts | None wrong of 34,254. But `bench` gave up on the hot account's last step, whose [races](races.md) took 150 s | All 37,009 right | All 25,505 right |

Run 1 already carried the load, so that is not the gain of the changes here. The release had fallen behind for good on such machines.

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
