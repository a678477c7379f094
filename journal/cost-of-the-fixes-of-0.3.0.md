# What the fixes of 0.3.0 cost

The main job ran on c0e276ff (0.2.0) and on 6ae1dde5 in turn, three times each, on one virtual machine of 32 cores:

```sh
KILL_AFTER=57 CORES=3 bench/summary --rate 2000000 --sources 40000 --warmup 40 --seconds 30 --most-lag 150
```

| Run | Commit | Every verdict right | CPU-s a million events | Alerts, p50 | p99 | The machine's CPUs waited for the host's |
|---|---|---|---|---|---|---|
| 1 | c0e276ff | No: 1.1M events refused and 18,138 inconclusive, none false or missing | 3.59 | 71.5 s | 93.8 s | 636 s |
| 2 | 6ae1dde5 | Yes | 3.78 | 14.8 s | 22.3 s | 80 s |
| 3 | c0e276ff | Yes | 2.93 | 0.74 s | 2.0 s | 23 s |
| 4 | 6ae1dde5 | Yes | 3.79 | 8.7 s | 15.6 s | 18 s |
| 5 | c0e276ff | Yes | 3.61 | 0.84 s | 4.2 s | 14 s |
| 6 | 6ae1dde5 | Yes | 3.37 | 0.79 s | 3.9 s | 13 s |

The ranges of CPU overlap, so three runs do not show a cost. The host explains run 1, and perhaps run 2.

**It does not explain run 4.** There, and in run 2, the nodes spent 0.4 cores on garbage collection in the last 30 s,
against about 0.1 in the calm runs. That may be a regression after a node is killed. It has not been traced.

## Again, with more fixes

The same job ran on c0e276ff and on a7cce519 in turn, four times each.

| Run | Commit | Every verdict right | CPU-s a million events | Alerts, p50 | p99 | The machine's CPUs waited for the host's |
|---|---|---|---|---|---|---|
| 1 | c0e276ff | Yes | 3.84 | 39.8 s | 50.9 s | 87 s |
| 2 | a7cce519 | No: 4.9M events dropped or refused and 30,163 inconclusive, none false or missing | 3.15 | 86.5 s | 100.7 s | 942 s |
| 3 | c0e276ff | Yes | 3.21 | 59.9 s | 71.2 s | 1,065 s |
| 4 | a7cce519 | Yes | 3.45 | 73.2 s | 101.3 s | 1,020 s |
| 5 | c0e276ff | Yes | 3.61 | 55.7 s | 60.5 s | 500 s |
| 6 | a7cce519 | Yes | 3.06 | 0.74 s | 2.9 s | 41 s |
| 7 | c0e276ff | Yes | 2.91 | 0.74 s | 2.1 s | 27 s |
| 8 | a7cce519 | Yes | 2.65 | 0.71 s | 1.7 s | 2 s |

The host was busy in runs 1 to 5, and both commits fell far behind. In the three calm runs they are alike, and garbage
collection took under 0.1 cores. So these runs show no cost. They do not rule one out under overload, where a7cce519 took
about 40 s longer to catch up.

## With nearly all the fixes

| Run | Commit | Every verdict right | CPU-s a million events | Alerts, p50 | p99 | The machine's CPUs waited for the host's |
|---|---|---|---|---|---|---|
| 1 | c0e276ff | Yes | 3.83 | 13.0 s | 17.8 s | 69 s |
| 2 | a615605d | Yes | 3.18 | 0.76 s | 4.8 s | 3 s |
| 3 | c0e276ff | Yes | 3.13 | 0.77 s | 4.1 s | 7 s |
| 4 | a615605d | Yes | 2.82 | 0.75 s | 1.8 s | 2 s |
| 5 | c0e276ff | Yes | 2.82 | 0.74 s | 1.9 s | 1 s |
| 6 | a615605d | Yes | 2.91 | 0.73 s | 3.3 s | 2 s |

The ranges overlap again. In half of the calm runs of both commits, or more, the kill took p99 over 2 s (N1060).
