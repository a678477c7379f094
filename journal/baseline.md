# The baseline

The tag `baseline` is commit `234df6a`: the first that ran the main job from `emit` to alert with its manual written.
It already had failover, gaps and moving shards, because the parts were built side by side and in their final shape.

Three nodes and the load on one machine of 32 cores, alternately with commit `6a35e65`, each from a cold start:

```sh
./slicewatch bench --rate 1000000 --sources 10000 --seconds 300 --seed K
taskset -c 0-3 ./slicewatch check examples/tallyfin.rules --events trace.jsonl --json    # 10M events
```

| Commit | Seed | Wrong or missing | Alert p99 | Longest | CPU-s per million | Bytes an instance | `check` |
|---|---|---|---|---|---|---|---|
| `baseline` | 101 | 0 | **47,317 ms** | 60,916 ms | 14.4 | 72 | 10.5 s |
| `baseline` | 102 | 0 | 599 ms | 1,851 ms | 8.0 | 68 | 9.3 s |
| `baseline` | 103 | 0 | 604 ms | 2,016 ms | 8.0 | 67 | 9.9 s |
| `6a35e65` | 101 | 0 | 543 ms | 716 ms | 7.1 | 69 | 8.3 s |
| `6a35e65` | 102 | 0 | 538 ms | 1,312 ms | 6.8 | 70 | 7.7 s |
| `6a35e65` | 103 | 0 | 575 ms | 1,971 ms | 7.3 | 67 | 8.7 s |

The baseline's first run fell a minute behind and recovered. We did not profile it. It looks like the routing loop in
[feedback-loops.md](feedback-loops.md), which `6a35e65` no longer has. But it was also the first run on a fresh machine,
which the later commit never was, so these runs do not prove that.

The very first commit that ran end to end, `31fb8dd`, took 9.5 CPU-s per million with p99 3.5 s, on a machine that was
busy with other work.

## A tenth that we lost and did not find

The work on frozen indexes, storms, mass loss and stranded twins was each timed alone, on a busy machine, and each looked free. Together they are not.
`bench/pinned --rate 1000000 --sources 10000 --warmup 20 --seconds 45`, alternately on an idle host:

| Commit | CPU-s per million | Alert p99 |
|---|---|---|
| `360b5e5` | 5.5, 5.2, 5.6 | 818, 817, 797 ms |
| `af5648e` | 5.9, 6.2, 6.0 | 823, 829, 796 ms |

Three pairs side by side on a busy host agreed: 3.6 to 3.7 against 4.0 to 4.3. Their profiles show no one method. Shards, feeds and disks each grew by a few percent.
The newer runs had cut inside an account when they split by rows, which steps its running total twice. That looked like the cause, but the choice of cut
had not changed, and `47752a4` cost 3.6 with such a cut. `8ca8a34` cost 3.4. Both are single runs, and then the host's speed halved and ended the search. So
the next places to look are after `8ca8a34`: the balancer's new moves, the link that small batches take, and gathered writes.

## 0.1.0 against the baseline

Commit `234df6a`, alternately on an idle host, with three nodes: `bench --rate 1000000 --sources 10000 --warmup 20 --seconds 70`, seeds 231 to 233.

| | CPU-s per million | Alert p99 | Bytes an instance | `check`, 10M events |
|---|---|---|---|---|
| Baseline | 7.9, 8.5, 13.5 | 606, 916, 4,682 ms | 72, 72, 74 | 10.2, 12.1, 13.0 s |
| 0.1.0 | 6.0, 5.8, 6.3 | 806, 809, 830 ms | 73, 76, 73 | 6.3, 6.2, 7.7 s |

The host was short of CPU in the third pair. Alerts are about 0.2 s later because a lane with over 200 sources asks them for half as many frames.

## What error bounds cost

`bench --rate 1000000 --sources 10000`, alternately with 0.1.0 (`594584f`) on an idle host, three runs each, in CPU-s per million:

| Commit | What it adds | 0.1.0 | That commit |
|---|---|---|---|
| `1c1d80d` | Error bounds, races and the other fixes of wrong answers | 5.9, 5.9, 5.7 | 7.4, 7.1, 7.0 |
| `33a8d1e` | Races found without a table of all keys | 7.1, 6.2, 5.9 | 7.0, 7.0, 7.0 |
| `69f2b38` | Shared rows, and an index of one cache line | 6.8, 5.5, 5.5 | 6.4, 6.1, 6.3 |

The runs differ in length, so compare only within a row. By thread, in the second row's quiet pairs, the shards' took 4,700 ns an event against
3,900, and the lanes' 750 against 680. Nothing else grew. Keys are now hashed three times: by the feed, for races and by the rows.

## What the fixes after baf7057 cost

Commits `baf7057` and `642d786`, alternately on an idle machine, with three nodes:
`bench --rate 1000000 --sources 10000 --warmup 25 --seconds 40 --seed 7103`. State reaches 45M instances. Every verdict was right, and none was inconclusive.

| | CPU-s per million | Alert p99 | Bytes an instance | The emitters' clock bound, greatest |
|---|---|---|---|---|
| baf7057 | 7.9, 6.5, 6.3 | 1,023, 845, 821 ms | 72, 69, 68 | 1.1, 1.0, 0.9 ms |
| 642d786 | 6.8, 6.6, 6.5 | 820, 798, 799 ms | 69, 70, 69 | 1.1, 1.2, 1.2 ms |

The host was short of CPU in the first run of baf7057. In the others the fixes cost about 2% of CPU, which is within the spread. Release 0.1.0 took 5.5 CPU-s, before
[races](races.md#cost) were looked for.
