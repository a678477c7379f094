# Why a backlog goes slowly with 40,000 sources

The first sections are what was measured before the cause was known. [The cause](#the-cause) has what was found and changed.

## The problem

Four nodes of four cores, offered 2M events/s by 40,000 sources, fall behind. They then accept a fraction of what they can when level, with up to half of their cores idle.

## What the shards wait for

**They wait for the slowest range.** Each lane admits at most 5 s of event time beyond what the slowest range has taken (`lane.Admission`). The other ranges finish that and go idle.
The busiest copy is inside a turn all the time, yet in most stretches it gets only **0.2 to 0.5 of a core**.

The released window, with the command below, on 14b89d41. Each row is about 11 s, and these are five of thirteen.

| Until | Lanes' lag | Window | Of it, waiting for sources | For the log | For the slowest range | Accepted/s | Busiest copy in turns | Cores of 16 | Shards' | Lanes' |
|---|---|---|---|---|---|---|---|---|---|---|
| 32 s | 8 s | 4.4 s | 0.2 s | 0.0 s | 4.3 s | 279,000 | All the time | 13.7 | 7.0 | 2.6 |
| 64 s | 31 s | 4.9 s | 0.4 s | 0.0 s | 4.6 s | 836,000 | All the time | 13.4 | 7.2 | 3.3 |
| 96 s | 48 s | 5.0 s | 0.5 s | 0.0 s | 4.5 s | 1,120,000 | All the time | 14.5 | 8.4 | 3.3 |
| 128 s | 69 s | 5.0 s | 0.2 s | 0.0 s | 4.8 s | 770,000 | All the time | 11.6 | 6.1 | 3.2 |
| 150 s | 85 s | 4.7 s | 0.1 s | 0.0 s | 4.7 s | 287,000 | All the time | 9.8 | 5.0 | 3.1 |

## Being behind makes more work

Level at 1.2M events/s, shards took about 4 CPU-s per million and lanes 1.8. In the rows above, shards took 7.5 to 25 and lanes 3 to 11.

| Cause | Measured | Only read or guessed |
|---|---|---|
| The slowest copy has no priority | It has 0.2 to 0.5 of a core, among 20 to 30 copies | `Workers` gives all copies one low priority, and `Rank` lets none give way once the leader is 5 s late. Waiting for a core was not told apart from collections or the lock `Passes.LARGE_WINDOW`, and CPU was not split by node |
| Events are applied more often | 5.7 to 6.7 times for each one accepted, over all copies. Nearly level and without races, 3.4 to 4.1 | Rules that have parted do not meet again: `Inbox.advance` gives each cohort one window a turn, and under a backlog the leader never reaches a frontier to wait at. Cohorts were not counted |
| Clock bounds widen | From earliest to latest, 2 to 3 ms on average at best, 6 to 9 ms in a cold start, and 26 to 94 ms late in three runs. The widest were over 100 ms | Busy lanes answer slowly. Also, a record is sealed when it is sent, and `ClockHistory.thinOut` has by then dropped the readings around an old one |
| So windows overlap | The search for races is shown 1.1 events for each one applied with narrow bounds, and 2 to 3.3 with wide ones. It takes 14 to 35% of the turns' CPU, without the sorting | A few wide events stretch the surroundings of every window |
| Lanes cost as much for fewer events | 90,000 to 137,000 frames a second say that their source is out of credit. The ticks alone would be 80,000 | Each rise of credit costs a reply and another frame |
| Input spills | The fullest copy has 120 to 300 MiB on disk, against 0 to 95 when level | Its cost was not measured |

## Two trials

Each ran alternately with its base, on a virtual machine of 32 cores. **There is one pair for each load, so neither trial is proof.** The figures are mean events accepted a second after the start.
Runs were cut off after 70 to 150 s, so their verdicts were not checked.

| Offered | Window of 2 to 5 s | Fixed window of 10 s |
|---|---|---|
| 2M/s from cold | 641,000 | 1,234,000 |
| 2.8M/s from cold, for 50 s | 912,000 | 1,606,000 |
| 1.2M/s, and three times that for 20 s | 1,573,000 | 991,000 |

A larger window may help when ranges take turns at being the slowest. It lost in the warm run, and all that it lets in delays later alerts. It was not kept.

| Offered | With the search for races | Without it, which gives wrong verdicts | CPU-s that the host withheld |
|---|---|---|---|
| 2M/s | 361,000 | 1,328,000 | 1,187 and 419, so this pair says little |
| 2.8M/s | 661,000 | 1,347,000 | 96 and 104 |
| 2M/s, seed 2 | 1,296,000 | 1,528,000 | 4 and 1 |

Races make it worse, but the cluster falls behind without them too.

## Wrong guesses

| Guess | What was seen |
|---|---|
| Credit takes too long to go round a lane's thousands of sources | Sources are mostly 0.1 to 0.5 s behind the credit |
| `lane.Backlog` shrinks the window to 2 s, and starves the shards | Its mean was never under 3.3 s, and was 5 s in some of the worst stretches |
| A lane's thread, or its disk, is full | No lane's thread used over 0.8 of a core. With the released window no log was slow |
| Copies rest, or the scout repeats their work | Neither happened in the last, slowest stretches |
| Only mass loss does it ([H10](bugs/H10-three-times-capacity.md)) | It is slow in the first seconds of a backlog, and in runs where no emitter warned of drops |

## The cause

**A lane that is busy answers the question of the time late, so bounds widen. Wide bounds then made shards sort the same events many times over, one shard of a node at a time.**

It showed on two one-core nodes with 18 sources, offered 1M events/s. A copy took 1 to 3 CPU-s for a turn that moved its cut by 10 to 40 ms, and 93% of its samples were under `Passes.inLargeWindow`.
Bounds were 1.5 ms early and 50 to 540 ms late. Four nodes of two cores with 40,000 sources, on an idle machine, had the same turns of over a second, and a lag that grew as fast as the clock.

| Link | Change |
|---|---|
| A window was 32,768 events, whatever its surroundings. At a million events a second that is 30 ms, and a bound of 100 ms adds 200 to 400 ms around it | A window is at least as long as its surroundings |
| Surroundings that nearly filled the memory for a crowd left a sliver to settle. Any progress at all counted as no crowd, so 700,000 events were sorted for each 20 ms | A window that fills the memory and settles under a quarter is a crowd. In `WideBoundsTest` each event was shown 46 times, and now under 3 |
| One lock let a process sort one large window at a time. That is why the busiest copy was always in a turn with a fifth of a core, beside idle cores | Large windows run at once as far as they fit (`LargeWindows`) |
| A busy source took a slow reading after one retry, which was as slow | It waits up to 3 s for a quick one, and its queue empties meanwhile (`QueuedReadings`) |
| Credit rose at every tick, and each rise is a reply and a frame for every source | It rises by a third of what the shards have left. In `AdmissionTest` that is under 30 rises in 300 ticks, with no idle shard. Its gain on real nodes was not seen, as the collapse hid it |

The two nodes again, with the sieve, for 18 to 25 s of overload. Each row is one run, and the first shared its cores with other work.

| With | Lag at its worst | Afterwards | Widest bound in large windows |
|---|---|---|---|
| No change | Over 90 s | The cut still moved 20 ms in 5 s when the run was stopped | Not logged |
| The three changes to windows | 69 s | Caught up, with no false or missing alert | 540 ms |
| Also leaving out slow readings of questions that were behind the source's own frames | 62 s | The same | 400 ms |
| Leaving out every slow reading of a busy source | 38 s | The same | 75 ms |

With no sieve, the last of those checked 225,000 events/s during the overload, and 189,000 in its worst 10 s. But its lag reached 49 s, as the mass loss that followed was judged, and had not gone when the run ended.

Four nodes of three cores with the sieve, offered 2.6M events/s from cold by 40,000 sources, on an idle machine. Each is one run that was cut off, so its verdicts were not checked.

| | Accepted in each of the first six 10 s, in thousands a second | The most cores in one node's shards, in the first 40 s |
|---|---|---|
| Before | 855, 0, 111, 102, 339, 1,342 | 1.0 on every node, which is the lock |
| After | 964, 1,056, 303, 308, 574, 1,311 | 1.8 |

**So the stall is gone, but being behind still makes more work.** The stretch with wide bounds goes at a quarter of the later rate, and some cores stay idle. Since then the sieve also takes events with wide bounds, which was not measured here.

| More wrong guesses | What was seen |
|---|---|
| Rules that have parted do not meet again | Turns and cohorts were counted, with 18, 4,000 and 40,000 sources. They were equal, but for storms. A second window for trailing rules was built, and taken out |
| The slowest copy needs priority | Not built. Where it had a fifth of a core it was waiting for the lock, or all its node's cores were busy |

Waiting for a quick reading was not extended to quiet sources. One of 10,000 would still give up, and one wide event widens its whole window. Their retries would also be more work for the lane.

[watch.py](backlog/watch.py) prints the rate, the lag and each node's cores.

## To repeat it

[waits.patch](backlog/waits.patch) applies to 14b89d41. It logs each lane's tick and each copy's turn, and adds a script that sums them up. [phases.patch](backlog/phases.patch) goes on top, and splits a turn's CPU.
The first trial set both windows in `lane.Backlog` to 10 s, and the second made `Checker.Watched.lookahead` return null.

```sh
python3 journal/backlog/trace.py 150 --rate 2000000 --sources 40000 --warmup 60 --seconds 70
```

| Columns | Meaning |
|---|---|
| `lag`, `win`, `src`, `log`, `shard`, `kev` | As in the first table, with events in thousands |
| `lagg`, `tick`, `kheld`, `conn`, `logp` | How far an overdue type is behind, ms between ticks, thousands of held frames and new connections a second, and the percentage of ticks with a slow log |
| `n`, `busy`, `max`, `scout`, `rest` | Copies. Their time in turns: in all, the most, and with a scout out. The most rest |
| `feed`, `spill`, `cpu` | The age of the copies' frontier, the most MiB spilled, and cores: in all, and for each kind of thread with its busiest |
| `all`, `races`, `events`, `timers` | Cores in turns, and in three parts of them |
| `kapplied`, `shown`, `width`, `max` | Thousands of events applied a second, those shown for each, and their mean and widest bounds in ms |

## Overload with 18 sources did not get worse on idle cores

On a busy machine, commits after 8f41992a checked far less during an overload in four pairs of four: under 300 events/s against 52,547 in one, and 3,886 against 58,485 in another.
So the two ran alternately on four idle cores:

```sh
./slicewatch bench --profile overload --rate 20000 --sources 18 --warmup 5 --seconds 75 --overload-factor 50 --overload-seconds 20
```

| | 8f41992a | 14b89d41 |
|---|---|---|
| Checked/s in the overload | Not finished in 115 s; 290,124; 84,720 | 209,283; 218,029; 243,804 |
| Lag at 80 s | 47, 34 and 39 s | 36 s each time |
| Servers' CPU-s per million | 8.6, 8.5 | 8.1, 8.3, 8.1 |
| The load's CPU-s per million | 1.9, 2.2 | 2.5, 2.5, 2.5 |
| Bytes an instance | 79, 88 | 93, 94, 96 |

No finished run had a false or missing alert.

- **Lost givers of [tags](tags.md) do not seem to make more races.** In the busy pair that was profiled, `Races.prepare` had 56% of the nodes' samples on 8f41992a, and 31% on 14b89d41.
- **The figure has a cliff.** It counts events up to the judged time, so it is near zero if one range stands at the overload's start. That pair accepted 10.5M and 10.3M events, and was 42 and 40 s behind at the end.
- **The load costs about a fifth more.** `RecentTags.remember` has 14% of its samples. In that pair it fell 5.1 s behind its plan, against 0.3 s. That may be why busy cores differ, but it is not proved.
- **Not tested:** whether it matters that a rule in a storm now holds back no lane until it is 30 s behind. The bytes an instance are unexplained too: the busy pair had 92 before and 77 after.

## What else a backlog costs

**Readings of the clock.** A node takes the time that a question waited in its socket out of the round trip. It kept a tenth of that wait for fear of a slewed clock, and all of it after any preemption.
In a cold start of 12,000 sources on two cores, 3,600 of 27,000 questions kept over 10 ms that way, and 700 over 30 ms. The wait is now checked against the raw monotonic clock. The effect was not measured.

**Wrong guess: wide bounds alone make a cluster collapse.** With a tenth of 2,000 sources given bounds of up to 300 ms, three cores still caught up at 440,000 to 480,000 events a second, with none idle.

**Spills.** With 40,000 sources at 2 million events a second, a cluster that was behind spent 13% of its shards' time, and 0.7 of a core more, on spilling its input.
A copy that is behind has all of its lanes' windows in its inbox, and those were larger than the inbox may be. So it sorted each window to disk and read it back a second later.
What has arrived and is not yet acknowledged now counts against the window only. The two together have the same bound as before.

**Left.** In that profile 31% of the shards' time was in windows made large by wide bounds, which fall out of the processor's cache. One source in 40,000 is enough to widen a window. Lanes spent 7% on routing entries again from disk.
