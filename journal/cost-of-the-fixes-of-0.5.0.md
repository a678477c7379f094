# What the fixes after 0.4.0 cost

**No cost shows against 0.4.0, but the last fixes may have one.** In the last three sets, every run of the new code took less CPU than any of 0.4.0. [The fifth](#the-fifth-set) took a tenth more than the fourth, and recovered from a stall more slowly than was measured before. The main job with a kill was timed in turn with 0.4.0 (a32f0e7a), in several sets, each on a virtual machine of 32 cores that ran nothing else.

```sh
KILL_AFTER=57 CORES=3 bench/summary --rate 2000000 --sources 40000 --warmup 40 --seconds 45
```

## The first set

Its host withheld so much CPU that only the first run says anything of the product.

| Run | Commit | CPU-s per million | p99, s | Worst, s | Verdicts | Steal, CPU-s |
|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 3.43 | 5.7 | 6.3 | All right | 4 |
| 2 | 3ad403aa | 3.35 | 22.9 | 27.6 | All right | 306 |
| 3 | 0.4.0 | 3.59 | 51.5 | 53.6 | All right | 859 |
| 4 | 3ad403aa | | | | Unchecked: stopped 82 s behind | 817 |
| 5 | 0.4.0 | | | | Unchecked: stopped 60 s behind | 1,043 |
| 6 | 3ad403aa | 3.90 | 19.3 | 20.5 | All right | 347 |

Runs 2 and 6 were still 40 s behind when their sources had closed. Steal may explain that, and these runs cannot show it.

## The second set

Every verdict was right in all six runs. Steal favoured the new code in each pair.

| Run | Commit | CPU-s per million | p99, s | Worst, s | Steal, CPU-s |
|---|---|---|---|---|---|
| 1 | 0.4.0 | 3.88 | 4.2 | 4.5 | 31 |
| 2 | b6eb3572 | 3.09 | 1.6 | 2.1 | 26 |
| 3 | 0.4.0 | 3.26 | 1.5 | 1.9 | 50 |
| 4 | b6eb3572 | 3.17 | 4.0 | 4.7 | 12 |
| 5 | 0.4.0 | 3.56 | 3.3 | 4.4 | 200 |
| 6 | b6eb3572 | 3.38 | 2.9 | 3.5 | 129 |

## The third set

This is after the work on catching up. Every verdict was right in all six runs. Steal again favoured the new code, but runs 1 and 4 had the same, and there it took a tenth less CPU and had half the p99.

| Run | Commit | CPU-s per million | p99, s | Worst, s | Longest wait to be accepted, s | Steal, CPU-s |
|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 3.49 | 3.2 | 3.7 | 2.8 | 26 |
| 2 | e1f756ab | 3.02 | 2.9 | 3.1 | 1.4 | 1 |
| 3 | 0.4.0 | 4.23 | 8.3 | 9.2 | 3.5 | 73 |
| 4 | e1f756ab | 3.16 | 1.7 | 2.2 | 1.3 | 26 |
| 5 | 0.4.0 | 4.17 | 7.3 | 8.5 | 2.6 | 82 |
| 6 | e1f756ab | 3.12 | 2.4 | 2.8 | 1.5 | 3 |

## The fourth set

This is after the fixes from N8400 on. Every verdict was right in all six runs, and they show no cost against the third set. Runs 5 and 6 had next to no steal.

| Run | Commit | CPU-s per million | p99, s | Worst, s | Longest wait to be accepted, s | Steal, CPU-s |
|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 3.46 | 1.8 | 8.8 | 1.4 | 27 |
| 2 | 61be71f8 | 2.93 | 1.7 | 2.0 | 1.0 | 1 |
| 3 | 0.4.0 | 3.72 | 4.8 | 5.2 | 3.6 | 29 |
| 4 | 61be71f8 | 2.81 | 1.6 | 2.1 | 1.1 | 3 |
| 5 | 0.4.0 | 3.52 | 3.5 | 3.8 | 2.6 | 1 |
| 6 | 61be71f8 | 3.01 | 1.6 | 2.0 | 1.1 | 2 |

## The fifth set

This is 03fe18eb. Every verdict was right in every run, none was inconclusive, and no run was stopped. In each of three rounds 0.4.0 ran the kill, and then 03fe18eb ran the kill, the three loads below and [the log agent](log-files.md#measured).
The agent's third run was left out for lack of time.

| Run | Commit | CPU-s per million | p99, s | Worst, s | Longest wait to be accepted, s | Steal, CPU-s |
|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 3.73 | 15.0 | 31.4 | 3.6 | 42 |
| 2 | 03fe18eb | 3.20 | 1.6 | 2.2 | 1.2 | 9 |
| 3 | 0.4.0 | 3.65 | 6.4 | 7.2 | 3.0 | 53 |
| 4 | 03fe18eb | 3.38 | 1.8 | 2.4 | 1.4 | 57 |
| 5 | 0.4.0 | 3.46 | 4.9 | 5.4 | 2.5 | 6 |
| 6 | 03fe18eb | 3.13 | 1.6 | 2.2 | 1.1 | 2 |

**Every run of 03fe18eb took more CPU than any of 61be71f8:** 11% more in the mean, and 7% in run 6, which had as little steal. The mean of 0.4.0 rose by 1%.
The two commits did not run in turn or on the same machine, so this does not prove that the code is the cause. It was not profiled.

### Without a kill

```sh
CORES=3 bench/summary --rate 2000000 --sources 40000 --warmup 40 --seconds 30
CORES=3 bench/summary --rate 3000000 --sources 40000 --warmup 30 --seconds 20
```

| Events/s | Round | CPU-s per million | p50, s | p99, s | Worst, s | Worst p99 of 5 s, from cold | Longest wait to be accepted, s | Steal, CPU-s |
|---|---|---|---|---|---|---|---|---|
| 2M | 1 | 3.04 | 0.72 | 1.10 | 1.3 | 1.8 | 0.3 | 1 |
| 2M | 2 | 2.82 | 0.72 | 0.99 | 1.1 | 2.0 | 0.3 | 44 |
| 2M | 3 | 2.95 | 0.72 | 1.04 | 1.2 | 1.7 | 0.5 | 3 |
| 3M | 1 | 3.43 | 14.0 | 42.0 | 47.8 | 20.2, and rising as the load ended | 3.4 | 49 |
| 3M | 2 | 3.13 | 0.91 | 1.58 | 1.9 | 4.6 | 0.4 | 41 |
| 3M | 3 | 3.19 | 1.61 | 2.88 | 3.2 | 5.5 | 2.2 | 26 |

These replace the runs of a63be05f, which are below. Its run at 2M was of `bench/where`. At 3M, one copy of each shard fell behind. The copies' lag was not recorded for 03fe18eb.

| Events/s, at a63be05f | CPU-s per million | p50, s | p99, s | Worst, s | Worst p99 of 5 s, from cold |
|---|---|---|---|---|---|
| 2M | 2.81 | 0.73 | 1.10 | 5.7 | 1.5 |
| 3M | 3.29 | 0.92 | 1.46 | 14.8 | 6.3 |
| 3M | 3.24 | 0.93 | 1.29 | 1.5 | 6.2 |
| 3M, as the machine's first run | | | | | Stopped 41 s behind as the load ended, unchecked |

What delayed the alerts of 5.7 and 14.8 s is not known.

### A stall of 10 s

```sh
CORES=3 bench/stall --pause 10 --within 15 --after 40
```

| Round | Seed | Within 2 s again after | p99 of each 5 s after the pause, s | Worst, s | Steal, CPU-s |
|---|---|---|---|---|---|
| 1 | 66758 | 30 s: **failed** | 14.9, 15.2, 4.97, 3.91, 5.33, 3.45, 1.72, 1.4 | 15.3 | 3 |
| 2 | 84629 | 15 s | 14.8, 14.5, 2.91, 1.53, 1.31, 1.1, 1.35, 1.52 | 14.8 | 14 |
| 3 | 10925 | 25 s: **failed** | 14.9, 15.4, 4.19, 3.93, 4.64, 1.58, 1.67, 1.51 | 15.4 | 6 |

**Two runs of three missed the command's limit of 15 s,** with little steal. Both stayed 3 to 5 s late after most of the backlog had gone, and the cause was not traced.
c5d5c733 [took 15, 10 and 15 s](catching-up-measured.md#the-pauses-in-turn-with-040), on another machine and with buffers of 64 MiB.
