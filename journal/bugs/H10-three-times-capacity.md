# H10: at three times capacity nothing is checked for long stretches, and recovery takes over a minute

State: partly fixed

**Found by** a model that stress-tested real processes: 40% to 62% of capacity was checked, none in the worst 10 s, and the lag was still 40 s at 75 s after the end.
No violation was false.

**Causes.** Three nodes with a core each, which keep up with about 400,000 events a second, were given 150,000, then seven times that for 50 s. Status was read every 4 s, and the nodes were profiled. No thread waited for another, and no turn looped.

- `Admission` let the log run 5 s of event time ahead of the shards, which was over 5 million events. The emitters' buffers came on top of that.
- Once one emitter has overflowed, the rest of that backlog is judged under a mass loss, at about 150,000 events a second. The profile is flat, with 40% of it in steps that are watched for doubt.
- Millions of holds have then lost their captures, and their deadlines are judged in doubt too. The emitters rest meanwhile, so time passes in which no event is checked.

**Fix.** A backlog now waits in the lanes' logs, for up to ten minutes, so a surge or a stall overflows no emitter: see [the log as the queue](../log-as-queue.md), and `BacklogTest`.
What follows an overflow, once that bound or a low disk is reached, is [cheaper](../cheap-loss.md), but still [misses its target](../log-as-queue.md#a-second-look). [N6250](N6250-a-wait-for-room-repeats-a-failed-pass.md) and [N6251](N6251-copying-a-backlog-fills-the-disks.md) were two ways in which it never ended.

**An earlier fix,** of the first cause, since deleted with its tests. The window was as many bytes as the shards have lately been seen to take in 5 s, and at least 2 s of event time (`Backlog`). A steady load keeps its 5 s even while the shards stand still, and so does a backlog of under 8 MiB.

| Window | Offered/s | Checked/s | In the worst 10 s | Lag 40 s after the end |
|---|---|---|---|---|
| 5 s, as before | 1,050,000 | 94,000 | 14,000 | 79 s |
| 2 s always, to try the idea | 852,000 | 143,000 | 81,000 | 42 s |
| By work | 863,000 | 186,000 | 150,000 | 43 s |

Each is one run on a busy machine, and the generator fell short in the last two, so a part of the gain may be that. No alert was false or missing.

**Dropped.** Shrinking the window whenever the shards are slow would turn every brief stall into refused posts, and so into gaps.

**Cost.** A surge meets backpressure after about 3 s instead of 5, so a short one needs more of the emitters' buffers.

Another cause was found later: wide bounds had shards sort the same events many times over. See [the backlog](../backlog.md#the-cause).

**Left.** In the last run no event was checked for 30 s after the overload, while the lost holds' deadlines were judged and the emitters rested. The lag was gone 20 s after the load had stopped. Ending that means making doubt cheaper, or not judging some of what was accepted.
And the test below still fails. It needs lanes to push back within seconds when the verdict log is what lags, but one rule's storm is let fall 30 s behind, so that it delays no other rule.

**Test.** `BacklogTest` and `AdmissionTest`. Then `AdmittedWorkTest`, marked as expected to fail. It passes at half of capacity. At three times, the simulated cluster
also checks only a tenth to a quarter of its capacity, which has another cause. Every event of that test is a violation, and the verdict log is what falls behind.
The simulated nodes are about a thousand times slower than real ones, so a relay's window of 6 MiB is minutes of work for that log. It then fails over, and each failover sends the window again. With the source left running, that went on for
five minutes, until the costs were lifted and all 50,000 violations came. With one violation in a hundred the run ended by itself, but up to 110 s late. So a fix of `Admission` alone will not make this test pass.
Seed 94008920 is still three minutes behind long after its overload, as it was before this fix.

**Deadlines that fail unheard.** Once a million events are lost, only some 250 suspects are listed, yet each deadline that may have lost its event left the rings for the engine, to be judged and then left out of the sample.
Now the sieve asks first (`GapHooks.failsUnheard`), and lets such a row expire where it is. `SieveIsInvisibleTest` compares verdicts and digests under such a loss. It covers only rows that opened inside an overflow: earlier ones leave a mark, and so still go to the engine.

Two nodes of one core, which check about 750,000 events a second, were offered 1.2 million for 70 s by 18 sources. Each row is one run. The second also opens no case for a sum at the start of a gap, and spills less, so the gain is not this change's alone.

| | Checked/s | In the worst 10 s | Afterwards |
|---|---|---|---|
| Before | 216,000 | 32,000 | Still behind when the run ended |
| After | 384,000 | 6 | 54 s behind 40 s after the overload, and 18 s when the load ended 10 s later |

No alert was false or missing. **The target is still missed, and the worst stretch got worse:** for 40 s the slowest rule checked nothing. In that time nearly half of the shards' work was a storm of deadlines in the engine, with their marks and cases.
With 2,000 sources the same run was 74 s behind some 25 s after the load's end, and still losing ground. It was stopped there, so its alerts were not checked.

Those marks and deadlines have since gone, and a cluster with few sources recovers. [The overload's journal](../overload.md) has the causes, the figures and what is left.

## Where it stands

**Both targets are missed.** Each row is one run, with a surge of 60 s. Checked rates on 8 cores are worked out from the slowest range's lag.
Capacity was not searched for. On 8 cores it is taken as 2.8M events/s, since 1.5M took 4 cores, and as 2.1M with a node lost.

| Nodes and load | Checked in the surge | Afterwards | Verdicts |
|---|---|---|---|
| 4 of 2 cores, 6M events/s, at 20094df7 | 1.8M/s, or 64%. The one disk that they share gave about 450 MB/s, lanes pushed back for it, and emitters dropped events | About 0.9M/s, on 3.7 cores. Then a range of 44M rows was cut in five, and under 0.5M/s were checked | Cut off unchecked |
| The same with disks of 14 GB in memory, buffers of 8 MiB, and a kill | 2.5M/s until the kill, or 90%. None for 9 s, and then 1.5M/s, or 70% | 1.7M/s. Nothing was accepted from 86 s to the run's end at 195 s | Cut off unchecked |
| 3 on 2 cores, 1.1M/s, disks of 4.5 GB, a kill | 454,000/s | 13.5M dropped | Right |
| The same, disks of 6.5 GB | 641,000/s | 1.8M dropped. Level 110 s after the surge | Right |
| The same after [N6650](N6650-a-lost-nodes-copies-pin-the-log.md), on a crowded machine | 762,000/s | 2.6M dropped. Level after 95 s | One called false, [wrongly](N6654-bench-called-an-owed-violation-false.md) |

Where the cores went in the second run, before the kill: 2.5 on shards, 2.5 on lanes, 0.5 on disks, 0.8 on compilers and collectors, 0.7 on the rest, and 1 idle. So taking in twice the capacity leaves checking a third of the cores.

What stands in the way:

- **Trimming frees little in this workload.** An event takes about 45 bytes in a copy of the log. Once judged, it takes about 25 in a checkpoint for three minutes, and 18 more in the room that is kept for the next.
  So a disk that cannot hold a surge's log can hardly hold its instances. In the second run, 34 s of the surge were judged while no room came free.
- **A kill calls in the twins' debt.** Leading copies check up to twice the capacity while twins rest. A range that loses its leader goes back by the 10 to 30 s that its twin trailed, and checks nothing new meanwhile. In the last run a twin that trailed by a minute also held the log.
- **An event under a mass loss costs about four times as much,** and the balancer then takes its range for hot, and cuts it. That is the likeliest cause of the [earlier run](../log-as-queue.md#a-second-look) that checked almost nothing after its load had ended. It was seen again, but not profiled.

| Weighed | Why not |
|---|---|
| On low disks, take events at the shards' pace | It gains only the last 1.75 GB, which the copies of a lost node's lanes and the growing state used up in every run |
| On low disks, a trailing twin takes its leader's state | A leader gives it only at the end of the log, and the twin would drop its own state to ask |
