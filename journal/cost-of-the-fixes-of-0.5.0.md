# What the fixes after 0.4.0 cost

**No cost shows.** In the last two sets, every run of the new code took less CPU than any of 0.4.0. The main job with a kill was timed in turn with 0.4.0 (a32f0e7a), in several sets, each on a virtual machine of 32 cores that ran nothing else.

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

The log agent was rewritten, and its rate has not been measured since.
