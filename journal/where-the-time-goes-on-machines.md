# Where the time goes on many machines

## The questions

A tunnelled packet's cost, a host that withholds CPU, and the worst of hundreds of machines cannot be seen on one machine. So, on the smallest cluster for each:

1. On 64 one-core machines at 1.28M events/s: in which stage do a cold start and a failover lose their seconds, on which machines, and what are those doing?
2. On six machines of four cores at 2M events/s from 40,000 sources: the same, for the cold start and the steady lag.
3. On 300 machines at 3M events/s, with a loss each minute: do they hold now that no rehearsal fails, and which machines are last? Sixty-four have neither the 500 ms tick nor cold links, and too few machines for some always to be starved.
4. On 64 and on six again, with the fixes that those runs called for, and with enough machines for the load: are their targets met? And what does an event cost on eight like machines, to compare 1,000 with?
5. On 1,000 machines at 10M events/s, with a loss each minute: do they form a cluster and hold, and where does the time go? 289 held with every verdict right. Only the full size has 836 lanes for each shard to hear, 900 nodes for the leader and for `status`, and a hot account that needs over a core.
   The pool refused more than 500 machines. So the same job is asked of 500, with two cores each where 1,000 would have had one.
6. What does an event cost on eight machines of two cores, at the same load each as those 400?
7. Does the cold start on 64 repeat, on other hosts?

## Method

Virtual machines on shared hosts, with TLS and 4 GiB for each core. The network is tunnelled, which takes each machine's own cores, and processors differ by up to twofold. Hosts withhold time, which Linux counts as *steal*.
Each figure is from **one run**, so two runs differ by their hosts too. The load is `bench` from cold, with `--profile no-total` except on six. A loss kills a node's programs without closing their connections.

Every node wrote its [stage log](where-the-time-goes.md), and `bench/machines` sampled each machine every 2 s, which is in the figures. The run on 289 had two more counters patched in. Stages are of one alert in seven, up to the verdict log, so their sums differ a little from what subscribers saw.

## Results

| | 64 | 289 | **500** | Six |
|---|---|---|---|---|
| Nodes, cores each; machines of three cores for the load | 64, 1; 16 more | 259, 1; 30 | 400, 2; 100 | 6, 4; 20 more |
| Commit | 7bb88251 | ea26908d | c961117a | 7bb88251 |
| Events a second; sources | 1.28M; 12,800 | 3M; 30,000 | 10M; 100,000 | 2M; 40,000 |
| Seconds of warm-up; measured | 0; 115 | 45; 180 | 45; 300 | 90; 100 |
| Faults | A lane node killed, one paused, one cut off | Three lane nodes lost | One lost each minute: two with lanes, two with shards, the leader | None |
| Verdicts, none inconclusive | All 10,919 right | All 21,163 right | All 32,640 right, of 3.45 billion events | **Unchecked** |
| Alerts: typical; slowest 1% | 0.89 s; 3.5 s | 1.6 s; 5.0 s | 2.5 s; 14.4 s | 87 s behind after 130 s, and losing |
| The least for a typical alert | 0.56 s | 0.76 s | 0.76 s | |
| The latest alert from cold | **1.4 s** | 6.9 s | 12.6 s | |
| The latest after a lane node's fault | 4.5, 3.4 and 2.7 s | 4.6, 2.4 and 4.8 s | 16.2 s, which had begun before, and 3.5 s | |
| Cores that nodes' machines used; the least; all | 27; 7; 64 | 96; 19; 259 | 270; 59; 800 | 17; 12.5; 24 |
| CPU-s per million, in the nodes' processes | 10.0 | 14.2 | 13.8 | |

Eight like machines at the same load each took 12.8 CPU-s per million with two cores, and 16.1 with one, with every verdict right. So **500 machines cost 1.07 times what eight do.** Eight check more alerts for an event, since the benchmark plants about as many at any rate.

**The cold start on 64 and the cost meet their targets. The failovers on 64, the 2 s at full size and the six machines miss theirs, and 1,000 machines were not to be had.** The last run had 1.06 billion instances, and kept up.

**Repeated on 64 at c961117a,** on other hosts, with all 10,867 verdicts right. The latest alert of the first 20 s took 1.8 s, and one 10 s later took 2.2. The kill took 3.2 s, the pause 4.4 and the cut 3.1.

**The limits.** Some source has always just sent, so an alert waits a whole period of 500 ms. It then waits half a tick, which is 50 or 250 ms, and about 10 ms for its hops and syncs.
Cores are 3.0 CPU-s per million, as on loopback, and 65 µs for each end of a message, which is what a tunnelled one cost where thousands came together. A source causes 2.5 a second. Each pair of a lane node and a node with shards has 3, or 12 on 64.
A message that wakes its machine costs far more. With 600 a second, four pairs of idle machines spent 140 to 690 µs at each end, and lost 30 to 1,800 more to steal. At 250 µs the least would be 16, 49 and 143 cores.

### An alert's delay, in ms

| | Sources' promises | Lane's tick | Commit | Feed's tick | Routing and link | Until the rule's turn | Judging and store | All |
|---|---|---|---|---|---|---|---|---|
| 64, steady, typical | 524 | 143 | 15 | 52 | 25 | 32 | 33 | 826 |
| Its slowest 1% | 539 | 182 | 12 | 62 | 32 | 191 | 27 | 1,045 |
| 64, the kill, slowest 1% | 1,419 | **2,188** | 252 | 156 | 109 | 1 | 138 | 4,263 |
| 289, steady, typical | 617 | 160 | 65 | 422 | 76 | 127 | 47 | 1,514 |
| Its slowest 1% | 752 | 125 | 560 | 367 | 133 | **3,404** | 87 | 5,430 |
| 500, all measured, typical | 690 | 200 | 60 | 398 | 123 | **809** | 162 | 2,441 |
| Its slowest 1% | 676 | 166 | 34 | 375 | 106 | **13,692** | 98 | 15,148 |

The lanes' stages are those of the lane that came last. The wait for a turn includes any wait for an overdue source of the rule's types.

### Half, 90% and the last, in seconds

*Start* is until a node listens, and is nearly all its rehearsal. The other rows give how long after a moment the lanes had sent it on, or the copies had judged it, at a typical moment and then at the slowest 1%.

| Phase | | 64 | 289 | 500 |
|---|---|---|---|---|
| Start | Nodes | 61, 88, 97 | 101, 107, 114 | 40, 59, 102 |
| Cold start | Lanes | 0.6, 0.7, 0.8; 0.8, 0.9, 1.0 | 0.8, 1.0, 1.3; 1.2, 1.3, 1.8 | 0.9, 1.1, 1.4; 1.2, 1.3, 2.3 |
| | Copies | 0.9, 1.0, 1.1; 1.3, 1.4, 1.5 | 1.6, 1.7, 3.6; 2.9, 3.1, 5.3 | 6.1, 9.1, never; 11.0, 13.9, never |
| Steady | Lanes | 0.6, 0.7, 0.7; 0.7, 0.8, 0.9 | 0.8, 1.0, 1.2; 1.1, 1.3, 2.7 | 0.9, 1.0, 1.3; 1.1, 1.3, 1.8 |
| | Copies | 0.8, 0.9, 0.9; 1.1, 1.1, 1.3 | 1.5, 1.6, 3.1; 5.2, 5.3, 7.9 | 2.1, 2.6, 4.8; 4.8, 5.0, 8.9 |
| A lane node's loss | Lanes | 0.6, 0.7, 1.2; 0.7, 1.2, 4.0 | 0.8, 0.9, 1.2; 1.0, 1.2, 2.1 | 0.8, 1.0, 1.3; 1.1, 1.3, 2.5 |
| | Copies | 1.8, 1.9, 2.0; 4.2, 4.2, 4.8 | 1.4, 1.5, 1.8; 2.2, 2.3, 2.8 | 2.0, 2.4, 3.2; 3.2, 3.3, 4.3 |

On 500, the cold start is the first 44 s, steady is 195 to 254 s, and the loss is the fourth. *Never* is a copy that was replaced before it had got there. On 289 all nodes waited 95 s for the first, and the loss is the second and mildest.

### What the machines did, in % of their time

| The 90% with most idle time | Computing, of which compiling | Sending | Disk | Steal | Waiting for input |
|---|---|---|---|---|---|
| 500, start, all nodes | 40, 20 | 10 | 1 | 7 | 42 |
| 500, cold start, lanes | 11, 2 | 29 | 2 | 11 | 47 |
| Shards | 28, 6 | 18 | 0 | 10 | 44 |
| 500, measured, lanes | 8, 0 | 25 | 1 | 10 | 55 |
| Shards | 24, 1 | 15 | 0 | 7 | 53 |
| The load | 16, 0 | 17 | 0 | 10 | 58 |
| 289, steady, lanes | 10, 1 | 32 | 2 | 10 | 46 |
| Shards | 12, 2 | 15 | 0 | 7 | 66 |
| 64, steady, lanes | 13, 2 | 35 | 1 | 3 | 49 |
| Shards | 15, 3 | 15 | 0 | 1 | 69 |
| Six, cold start, the five with lanes | 27, 7 | 42 | 0 | 9 | 22 |

Computing is the process's user time. Sending is all other busy time, in the kernel and the tunnel. The other tenth of the 500 computed and sent about as much, but lost 28 to 38% to steal.

### Why the last were last

| Run | The last | Why |
|---|---|---|
| 500 | Every copy at once | **Waiting for others.** In 197 of the 222 seconds in which the median copy was over 2.2 s behind, it had had every lane's input for over a second. So some event type was held back |
| | | One machine of the load lost two thirds of its three cores to steal, and for 150 s its flushes took up to 9 s. The slowest flush and the latest alert of each 5 s correlate at 0.64. After 150 s no alert took over 5.5 s. The nodes did not log which source they waited for, so this is likely and not proved |
| | | Logs also moved 138 times off nodes that were called slow. Their sources' handshakes [can hold every rule](bugs/N6751-handshakes-hold-every-rule.md), and their share was not separated |
| | The hot account's copies | **More work.** Its range was cut in two at 0.7 s, which was too few, and its pieces were cut again until 132 s. One new piece fell 68 s behind |
| | Single copies, steadily | **A slower machine**, with 30 to 52% of steal. Their twins covered for them |
| 289 | Lanes on one machine with 51 to 63% of steal | It fell silent, lost its lanes, and [was given others](bugs/N6452-lane-moves-starve-the-balancer.md) three times |
| | Every copy, for 3 to 5 s after a lane had moved to such a machine | [Handshakes](bugs/N6751-handshakes-hold-every-rule.md). Other stalls came from a starved machine of the load |
| 64 | The heir of a killed lane | **A fault.** With half as many sources again, a backlog and 22% of steal, it had 9% idle, and took 4.4 s to be level |
| Six | All | The load doubled or tripled the packets of idle sources, from 20,000 a second each way. One node was called slow after 2.7 s, and its 8,000 sources moved to machines that were as full. A sixth node had had no sources |

## What was changed

The first two runs on 64 chose these. Only the first change was measured nearly by itself.

| Seen | Change | Then |
|---|---|---|
| The load's machines had no idle time in a cold start, and were up to 2.6 s late. One thread sends for all of a process's sources | At most 1,000 sources for a process | 0.15 s late. The cold start was no better: 9.3 s against 9.2 |
| The two lanes' machines that were last had [failed to rehearse](bugs/N6752-slow-machines-skip-their-rehearsal.md) | Up to 90 s, from when the private cluster is ready. It has an overdue source, and a machine of its own backs its heap | With the next two, the cold start fell from 9.3 s to 1.4 |
| The compiler took 34 to 45% of a machine with shards whenever a source was overdue, most likely for the scout | A large cluster scouts only after 5 s. That delays alerts which a straggler cannot affect | |
| The hot range's twin paused for 8 s on a machine that was a third idle, while its leader had no idle time | No twin pauses in a large cluster, and with a long tick both check in each | |
| 47 moves in 180 s, partly since a lost lane node was replaced by one with shards | Not while 85% of the lane nodes are left. A node under 35% load keeps its copies | 13 and 17 in 115 s |
| At 10M events/s, every range would have passed the limit of rows, and been cut | 2.5 times the rows in a large cluster, and 96 ranges at first | No cut for rows |
| A hot range's two pieces each filled a machine of one core | There a range may have 0.3 of a core, and not 0.45 | Not run: the last run had two cores |
| By arithmetic, lane nodes of 1,000 machines would have been 64% busy | Lane nodes are 14 times the root of the nodes, and not 11 | Not run |
| By arithmetic, `status` asks 900 nodes 7,900 questions in 1.5 s | It waits 7 ms for each member | It answered for 400 |

**Wrong guesses.** That refused [tentative frames](tentative-frames.md) doubled the lanes' packets: on 64, about one in eight was refused. That a machine without idle time must fall behind: a rehearsed one with 40% of steal stayed within 1.3 s, since packets are cheaper in batches.
And that the hot range or the lanes would set the pace at full size. The last of 522 lanes typically had a moment sent after 1.3 s.

**Void.** A first run on six, at 6a9f0de2, lost a part of its load before the start. It was 5 to 41 s behind, and is unchecked. The other two runs on 64 had every verdict right, and failovers of 3.5, 2.9 and 2.9 s, and of 3.3, 2.6 and 2.4 s.

## What stands in the way

| Target | In the way | The measurement | To try |
|---|---|---|---|
| 2 s at full size | A rule waits for the slowest of 100,000 sources and 522 lanes, on hosts that starve some machine at every moment | Machines were over half idle. Waiting for a turn is a third of a typical alert, and nine tenths of the slowest. In the calmest minute the typical alert still took 2.0 s | Log whom a lane waits for. Run the load on steady hosts. Tell standby connections from new sources before their handshake. Call fewer nodes slow |
| | Two periods of 500 ms in a row | 1.3 s of a typical alert pass before the last lane sends | A shorter tick, which nodes of two cores have the time for |
| | The hot range is cut too slowly | Eleven cuts in 132 s | Forecast a large cluster's cuts from its measured cost of a step, and cut to smaller pieces |
| 3 s for a failover on 64 | The protocol takes 2.3 to 2.7 s, and an heir of one core has no time to spare | Seven of twelve failovers took over 3 s | Three lanes for a node, so that an heir gains a third. Or two cores |
| Six machines | 40,000 idle sources take 1.3 to 1.5 of four cores, and the load's packets the rest | 42% sending, 27% computing | Count refused tentative frames there, and give them more slack. Call no node slow while the others are as busy |
