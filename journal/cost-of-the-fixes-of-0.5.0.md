# What the fixes after 0.4.0 cost

**It is not known yet.** The main job with a kill was timed in turn on 0.4.0 (a32f0e7a) and on 3ad403aa, on a virtual machine of 32 cores that ran nothing else. Its host withheld so much CPU that only the first run says anything of the product.

```sh
KILL_AFTER=57 CORES=3 bench/summary --rate 2000000 --sources 40000 --warmup 40 --seconds 45
```

| Run | Commit | CPU-s per million | p99, s | Worst, s | Verdicts | Steal, CPU-s |
|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 3.43 | 5.7 | 6.3 | All right | 4 |
| 2 | 3ad403aa | 3.35 | 22.9 | 27.6 | All right | 306 |
| 3 | 0.4.0 | 3.59 | 51.5 | 53.6 | All right | 859 |
| 4 | 3ad403aa | | | | Unchecked: stopped 82 s behind | 817 |
| 5 | 0.4.0 | | | | Unchecked: stopped 60 s behind | 1,043 |
| 6 | 3ad403aa | 3.90 | 19.3 | 20.5 | All right | 347 |

Runs 2 and 6 were still 40 s behind when their sources had closed. Steal may explain that, and these runs cannot show it. The log agent was rewritten, and its rate has not been measured since.
