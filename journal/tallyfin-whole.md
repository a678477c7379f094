# Tallyfin whole

**The aim.** 2M events/s from 40,000 sources on four nodes of three cores, with alert p99 within 1 s from a cold start, at no more than 0.4 of the CPU of the release `8f41992`.

**Method.** `bench/pinned` with four nodes, on a virtual machine of 32 cores that runs nothing else. Its host has other tenants, and each numbered section had a machine of its own, so compare only within one.
Figures are in the order run. Cores by kind of thread are from `/proc`, over the measured time. "Right" means no false, missing or inconclusive verdict, and nothing refused.

## 1. Without the sieve, and with a node killed

`8f41992` and `5a3cb8d` alternately: `CORES=5 KILL_AFTER=50 bench/pinned --rate 1000000 --sources 20000 --warmup 30 --seconds 40`. Each ran its own `bench`, so the release's sources shared senders, and
the others had one each. The kill came 41 to 44 s into the load. All six were right.

| | 8f41992 | 5a3cb8d |
|---|---|---|
| CPU-s per million | 7.37, 6.56, 6.33 | 7.57, 7.59, 7.38 |
| p99, ms | 1,884, 2,139, 1,883 | 2,681, 2,194, 2,128 |
| Latest alert, ms | 2,436, 2,501, 2,460 | 3,488, 2,755, 2,565 |
| Longest wait to be accepted, ms | 1,070, 1,310, 1,071 | 1,725, 1,606, 1,570 |
| Cores of the survivors' shards | 4.20, 3.63, 3.47 | 4.27, 4.24, 4.21 |
| Cores of their logs | 1.35, 1.28, 1.26 | 1.57, 1.59, 1.49 |
| Bytes an instance | 73, 71, 71 | 76, 74, 76 |
| Worst p99 of 5 s in the warm-up, s | 8.3, 0.9, 1.1 | 1.6, 1.7, 3.0 |

With the sieve off, `5a3cb8d` cost **1.15** times the release, by medians.

## 2. With the sieve: the whole load fails

`5a3cb8d`, one run each. In three of the five the run was cut off, so its verdicts were not checked.

| Run | Outcome |
|---|---|
| `CORES=3`, `--rate 2000000 --sources 40000 --warmup 215 --seconds 30` | **Behind from the start:** by 159 s at 220 s, and 177 s at 245 s, with 98M instances. Cut off at 380 s. 11.2 of 12 cores: shards 7.00, logs 2.32, compiler 0.40, disk 0.37, port 0.35, control 0.23, collector 0.19, peers 0.17. The host was short of CPU: the machine waited 1,887 s for it, beside 7,607 s used |
| The same, `CORES=4` | **Behind likewise:** by 123 s at 220 s, and 137 s at 245 s, with 126M instances. Cut off. 14.4 of 16 cores: shards 9.33, logs 2.28, disk 1.00, collector 0.63, compiler 0.61, port 0.19, peers 0.16. It waited 364 s, beside 9,061. In both runs emitters logged warnings that were not kept, so they may have dropped events |
| `CORES=4 KILL_AFTER=57`, `--rate 1000000 --sources 40000 --warmup 30 --seconds 60` | Right. **p99 12.6 s**, the latest alert 16.8 s, and 8.3 s to be accepted. p99 was 1.0 s again 35 s after the kill, and 6.4 s from the cold start. 9.13 CPU-s per million, and the load 9.3. Shards 4.10 cores, logs 2.83. 53 bytes an instance |
| `CORES=4`, `--rate 1000000 --sources 20000 --warmup 30 --seconds 60 --profile stragglers` | Right. p99 13.1 s, and at worst 18.8 s. **2.9 s for the 53% that no overdue source could change** (the aim is 2), and **9.0 s from its return** for the others (1). 8.51 CPU-s per million, and 7 moves |
| The same, `--profile churn` | **Behind:** p99 rose to 12.7 s after the first lost host, came back to 1.0 s, and then rose to 44 s at 120 s. Cut off at 200 s. The nodes used 15.1 cores at 35 s, and 8.0 at 90 s while 30 s behind. 8 moves. Sources were told "the cluster is not ready for new sources", and the load itself was about 43 s late. The host was quiet. Not traced |

## 3. Finding the limit

From here on the command is `CORES=3 bench/summary --sources 40000`, and two commits run alternately, three times each. A run that fell 10 to 20 s behind was *stopped*, with its verdicts unchecked. *Waited* is the CPU time for which
the machine waited for its host in one run, beside about 1,000 s used.

| Commits | Load | Outcome | Waited, s |
|---|---|---|---|
| `8f41992`; `e09c448` | 2M from cold | All stopped within 31 s, and both commits alike: p99 by 5 s was about 7, 10, 13 and 16 s. Shards had 5.0 to 6.1 cores | 0 to 3 |
| `8f41992`; `7322b6d` | 400,000 for 25 s, then 2M | All stopped within 21 s of the step. At 400,000 the logs' threads already took 2.7 to 3.4 cores, and 1.8 with the release's shared senders | 35 to 375 |
| `cd2e91f`; `ba1e6fc`, a larger young generation | 400,000 for 15 s, then 2M | All stopped. Thousands accepted a second: 1,146, 1,117, 27; 1,180, 769, 1,222. The 27 and the 769 were during a cut | 49 to 241 |
| `1329cd1`; `ad3a476` | 2M from cold | All stopped, and says nothing: the host was starved | 494 to 2,382 |
| `1329cd1`; `6a8628d`, with tentative frames | 2M from cold | All stopped. Accepted 221, 1,015, 847; 1,066, 1,249, 930 | 12 to 94 |
| `1e029c2`; `b1d6b84`, default inlining and two optimising compilers | 800,000 for 25 s, then 2M for 20 s | Accepted 939, 1,962, 2,132; 1,412, 1,458, 1,996. The last of each was right, at 4.78 and 5.27 CPU-s per million and p99 of 1.67 and 1.54 s. The other four were stopped | 11 to 122 |
| `369b356`; `c249d72`, with the warm-up | 2M from cold, for 50 s | Stopped at 19 and 16 s, and right with p99 10.8 s at 5.37; right with p99 6.3 s at 5.60, and stopped at 22 and 41 s | 41 to 297 |

**Wrong guesses.** That the load filled its 20 cores: it took 11 to 16. That the hot account's thread was the limit: its range lagged no more than the others. That it was all a feedback loop, and then that it was all plain cost: it was both.

Two profiles on a shared machine told them apart. At 1.5M events/s from 12,000 sources, keeping up, an event cost 3.77 µs, of which shards 2.17 (right, p99 1.32 s). At 2M from 40,000, stopped 22 s behind, shards spent 13% on spilling input,
beside 0.7 core of the disk's threads, and 31% in windows made large by wide bounds. So a cluster at four fifths of its cores never worked off what it lost in ten cold seconds.

## 4. What each change gained

The largest gains were in [the sieve](sieve.md) and [the lanes](node-cost.md), and were not timed apart here. These are the changes that only the whole load called for.

| Change | Why | By itself |
|---|---|---|
| A young generation of up to 1.5 GiB, not 0.5, and a first heap of 15% of the memory, not 4% | Batches live for a second, and were copied at each collection | The collector took 0.14, 0.36 and 0.07 cores, not 1.05, 0.65 and 0.61 |
| No cut for work while the cores are fuller than the range's thread, and a lower forecast for a step | Cold code makes every range look too large. Pieces read the log again, just when nothing is spare | Not timed alone. In section 5, the run with no cut had a worst p99 of 1.9 s, and those with one 5.7 and 4.8 |
| Up to 64M rows in a range on nodes of 16 GiB, not 16M | 215M rows would have had each of six ranges cut twice while it grew, and small windows cost the sieve more | Not timed alone. A lost copy is now rebuilt in larger pieces, which has not been timed either |
| `CompilerWarmUp`: a large node routes and checks 2.4M made-up events as it starts, for about 9 CPU-s | A node compiles 2,700 methods with the optimising compiler, which takes about 10 CPU-s | In the first 10 s the compilers took 2.1, 2.0 and 2.2 cores, against 1.8, 2.3 and 2.8. p99 in the third 5 s was 7.8, 9.7 and 7.8 s, against 12, 13 and 8.4: a gain, but within the spread. It helps only if load comes some 10 s after the start, as it does while a fleet connects. A node that restarts under load gains nothing |

**JVM options that lost.** Two twin nodes ran at once on four shared cores, one with the option, at 200,000 events/s for 40 s from cold. One run each, in CPU-s, with the option and without. Equal options gave 11.9 and 11.9 for shards, and 6.1 and 6.7 for the compiler.

| Option | Shards | Optimising compiler | |
|---|---|---|---|
| No traps for unseen branches | 13.4; 12.7 | 6.1; 6.8 | Few methods are compiled twice anyway |
| Most loop optimisations off | 11.7; 11.4 | 5.6; 6.4 | |
| Twenty times the calls before optimising | 14.3; 12.5 | 4.8; 7.5 | |
| Later profiling | 11.6; 11.2 | 5.8; 6.8 | |
| Three optimising compilers | 11.4; 11.3 | 6.4; 6.5 | |
| No quick compiler | 16.2; 12.2 | 7.8; 7.6 | |
| Only the quick compiler | 20.9; 11.8 | 0; 6.8 | |
| An ahead-of-time cache from a loaded node | 10.7; 12.1 | 5.3; 6.7 | The best, but nothing in the first 5 s, and a build would have to run a cluster |
| The parallel collector | 11.6; 11.7 | 5.7; 6.5 | |
| The serial collector | 12.3; 11.4 | 6.0; 6.6 | Pauses of 0.38 s |
| A heap touched in advance | 11.7; 12.0 | 6.2; 6.6 | Worth another look. In the first run on a new virtual machine, collectors spent up to 1.7 cores in the kernel, probably on first touches |

Default inlining, in section 3, doubled the compiler's time for a minute, with no gain in shards that could be seen.

## 5. The whole load is carried

`8f41992` and `9ac1a27`: `--rate 2000000 --warmup 210 --seconds 30`, from cold, with a new seed each time. The release was stopped 20 s behind at 25, 35 and 31 s. All three runs of `9ac1a27` were right, and reached 215M instances.
They took 3.33, 3.04 and 2.82 CPU-s per million, at a p99 of 1.14, 1.30 and 1.15 s, and under 51 bytes an instance. The machine waited 7, 3 and 203 s beside over 4,000, so this host was calmer than most in section 3, and part of the gain may be that.

| Cores at full state | Shards | Logs | Peers | Disk | Compiler | All |
|---|---|---|---|---|---|---|
| First run, which cut at 2 and 190 s and moved twice | 3.81 | 2.01 | 0.45 | 0.14 | 0.05 | 6.7 |
| Second, which cut at 3 s | 3.34 | 2.01 | 0.42 | 0.13 | 0.04 | 6.1 |
| Third, with no step | 3.10 | 1.89 | 0.39 | 0.12 | 0.04 | 5.7 |

## 6. Cost

With `CORES=4 --rate 1000000 --sources 20000 --warmup 45 --seconds 15`, `8f41992` took 7.10 and 7.80 CPU-s per million, and `c15f38d` 3.39, 3.37 and 3.69: 0.46. Cores, for the release and then for now: shards 4.48 and 4.84, and 1.54, 1.51 and 1.68; logs 1.44 and 1.55, and 1.07, 1.05 and 1.19;
peers 0.33 and 0.26; the compiler 0.27 and 0.29. The worst p99 of the first 10 s was 1.9 and 4.6 s, and 1.2, 0.87 and 1.1. The release's first run was stopped 20 s behind, while the machine waited 239 s.

The same command had given 6.97, 7.39 and 6.76 for the release against 5.24, 5.43 and 5.75 for `db99842`, the first commit with the sieve: 0.78. Before the sieve, with `CORES=5 --warmup 30 --seconds 40`, it gave 8.2, 6.6 and 6.6 against 7.0, 6.6 and 6.7 for `1450ddc`.

## 7. Another host, and a node killed

`KILL_AFTER=57`, `--rate 2000000 --warmup 40 --seconds 17`, from cold. The kill came about 45 s into the load. *Before* is `c15f38d`. *After* forecasts a step at 100 ns and not 150, and runs the load with G1 and a pause goal of 30 ms.

| | Waited, s | Cuts at | p99 by 5 s, up to the kill | Then |
|---|---|---|---|---|
| Before | 15 | | None, 8.1, 12, 14 | Stopped at 20 s. It was the machine's first run, and collectors spent 1.7 cores in the kernel |
| After | 137 | | 3.7, 6.2, 5.5, 6.5, 6.4, 7, 7, 6.3, 3.8 | Stopped at 48 s, when `status` showed a lag of over 12 s |
| Before | 187 | 3 s | 2.9, 7.2, 9.4, 9, 9, 7.7, 7.4, 6.6, 5.7 | Stopped likewise at 51 s |
| After | 21 | | 2.7, 2.7, 0.99, 0.9, 0.86, 0.9, 1.7, 0.89, 0.88 | p99 7.8 s, and **[one alert missing](bugs/N1060-alert-missing-after-a-kill.md)**. 3.60 CPU-s per million |
| Before | 2 | 4 and 28 s | 2.6, 2, 1.5, 1.2, 1, 0.97, 1.5, 0.92, 0.9 | Right. p99 7.3 s, and 3.4 s to be accepted. 3.36 CPU-s per million |
| After | 1 | | 1.6, 1.1, 1.3, 0.89, 0.98, 1.2, 1.4, 0.9, 1.2 | p99 7.9 s. Stopped likewise at 63 s, after the load had ended |

So section 5 does not hold on every host: the three runs on a fresh or busy one stayed 6 s behind or more. The lower forecast is kept, since no run with it made a cut.

**A guess that did not pay.** About one period in five has a p99 some 0.4 s above the rest, and the load falls 0.3 to 0.8 s behind its plan at times, where the release's fell 0.1. I blamed the load's collector. With G1 it still
fell 927 ms behind, and those periods remained, so that change is not kept.

## 8. Had recovery got worse?

The command of section 7, with one machine for each of the last two rows. The figures are p99 in seconds, with the seconds waited for the host in brackets.

| Seeds | Before | After |
|---|---|---|
| Not kept | `c15f38d`: 2.4, 4.9, 6.0, 20.5, and two stopped | About `4f77853`: 2.0, 10, 12, 14.5, 15 and 46. These are sorted, and a host was busy |
| 1 | `c15f38d`: stopped (58), 6.9 (1), 11.0 (4) | `4cfc2d7`: 17.7 (68), 13.1 (104), 7.9 (1) |
| 20556, 727, 15156 | `b1b7ca1`: 37.7 (77), 27.5 (237), 14.7 (72) | `25762fc`: 2.3 (89), 14.0 (109), 2.1 (1). These waits include a second workload that followed |

The first row looked like a regression. The second showed none between calm runs: latency followed the host's waits. In both commits some copies were 7 to 9 s behind beside a twin at 1.3 s.
[That was the scout](after-a-kill.md), and the third row times its fix. In the one bad run that is left, all copies were equally behind, and clocks' bounds reached 113 ms, against 3 in the others. It is not traced.
In the last two rows every run that ended was right.

## 9. Every target

[The manual](../docs/performance.md) has this code's figures. These are the runs that alternated with them, in CPU-s per million and p99. Workloads ran side by side to fit them all in, which adds noise.

| Commit, seeds | Runs |
|---|---|
| `8f41992`, 4101 to 4103. In the third pair the machine waited 750 and 341 s | `beside-peer` 8.3, 6.0, 6.1. `many-rules` 9.3, 11.9, 16.3. `fanout` 7.2, 6.9, 6.9, at 6.4, 3.8 and 14.4 s, the last with drops. `small` 9.1 at 18.6 s, and two cut off. `check` 1.81M, 1.85M and 1.33M a second, against 2.68M, 2.42M and 1.99M |
| `b1b7ca1`, 4201 to 4203 | `standard` 3.4 at 0.94 s. `untagged` 5.4 at 1.1 s. `stragglers` 7.5 at 22 s. `churn` 6.5 at 16 s. `even` 3.2, and `moving-hot` 3.2 |
| `8f41992`, 4301 to 4303, calm | `timers` ended with an error, 27 s behind. `pile-up` fell 212 s behind. `stragglers` 6.5 at 18 s, with drops |

**Bytes.** `NODES=6 CORES=3 MEMORY=12g bench/summary --rate 1000000 --sources 20000 --warmup 25 --seconds 25`, once each: 267 an event on the loopback device and 131 to disk for `8f41992`, and 236 and 148 for `b0f29b0`.

**Cost depends on when it is measured.** This code takes 3.4 after 45 s, and, with [later gains](event-cost.md), 2.7 at full state. The release took 6.0 to 10.1 there. Its highest was while the machine waited 350 s, and ours beside it 140, so the ratio of 0.27 flatters us.

**A mistake.** A run of `cost` takes about 280 s, and I gave it a limit of 280. One was cut off as it waited for its last deadlines, with p99 at 0.88 s, so its verdicts were not checked.

## What is left

- [The missing alerts](bugs/N1060-alert-missing-after-a-kill.md) have a likely cause, and no proof.
- About one period of 5 s in five has a p99 of 1.1 to 1.5 s. Not traced. The load itself falls up to 0.8 s behind its plan.
- A kill, stragglers or churn on a busy host.
- `pile-up` gave no alert in its last 5 s, and `small` costs 2.5 times what larger nodes do. Neither is traced.
- Ten minutes at full state on one machine. Checkpoints were not timed apart.
