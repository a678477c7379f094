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
