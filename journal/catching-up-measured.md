# Catching up, fourth attempt: before and after

**Both pauses now meet their least targets in three runs of three, and neither meets the aim** of being level within as long as the pause lasted. The code before this attempt just met them too, on a quiet host.
The large gains are in state beyond memory, and in a backlog of five minutes, which was checked at twice the load in one run of two.

All runs have four nodes of three cores, and 2M events/s from 40,000 sources, on a virtual machine of 32 AMD EPYC cores that ran nothing else. "Withheld" is the CPU time that its host kept back.

## Before

At 6464c5bd, with under 9 CPU-s withheld from each run. The pauses had every verdict right.

```sh
CORES=3 bench/timeline --rate 2000000 --sources 40000 --check --pause 10 --at 40 --seconds 85
CORES=3 bench/drain --backlog 300
```

| | A pause of 10 s, two runs | Of 60 s, one run | Five minutes, with the load stopped, one run |
|---|---|---|---|
| Took | 12 and 14 s | 69 s | Stopped unchecked: 5 s were judged in 38 |
| The limit: 12 cores at calm's 3 CPU-s per million, or at 2.3 with twins paused | 10 s, or 6 | 60 s, or 37 | 150 s, or 115 |
| Done: lanes; the first range; the last; the last twin | 10 and 12 s; 10 and 12; 12 and 14; over 35 | 40 s; 61; 69; 73, and then they fell behind again | |
| Cores in use, of 12 | 7.5 to 10.6 | 8 to 11 | 10.4 |
| Of those: shards; lanes | 0.3 to 5.3; 2.8 to 5.0 | 0.6 to 4.9; 2.7 to 5.6 | 2.8; 4.1 |
| Waiting for | Newcomers and clocks, for the first 4 to 6 s | Rounds of credit, and room for input | Sources that were overdue as they came back, by later runs |
| Why the last was last | More work: one node was full, while others had a core idle | The same | |

So the third attempt's 23 to 26 s and 135 s were probably in part its hosts, or have been mended since. **My wrong guess was that the pauses were the hard part.** The five-minute backlog had never been run at full size, and was the collapse.

## What was changed

Each entry has its changes' own gains, mostly from single small runs.

| Entry | Its main change |
|---|---|
| [Sketches](sketches.md) | What lies around a pass is hashed once, and decoded only if it can matter |
| [Feeding the leaders](feeding-leaders.md) | A leader fetches while it judges, and memory follows the work |
| [Lanes in a backlog](lanes-in-a-backlog.md) | Rounds of credit take one tick, and the whole heap is warm |
| [The first seconds](first-seconds.md) | No storm of calls, and no source is overdue as it returns |
| [Payback](payback.md) | A move waits until it would have paid |
| [A directory of tiles](tile-directory.md), and [a tenth](a-tenth.md) | A row is written once, and idle rows leave young |

## The pauses, in turn with 0.4.0

One load had a pause of 10 s at its 40th second, and one of 60 s at its 80th. It ended at 215 s, and had `--buffer-kib 65536`, since the default buffer lasts its busiest sources 46 s.
A time is the end of the last period of 5 s whose p99 was over 2 s. A run that was still late 25 s after the first pause was stopped, so **0.4.0 never met the second, and is unchecked**.

| Run | Commit | After 10 s | After 60 s | Worst p99 from cold, s | Verdicts | Moves | Withheld, CPU-s |
|---|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 31 s late, and losing | | 5.0 | | | 19 |
| 2 | c5d5c733 | 15 s | 60 s | 1.5 | All right | 0 | 4 |
| 3 | 0.4.0 | 18 s late | | 1.7 | | | 0 |
| 4 | c5d5c733 | 10 s | 35 s | 1.4 | All right | 0 | 10 |
| 5 | 0.4.0 | 13 s late | | 2.4 | | | 1 |
| 6 | c5d5c733 | 15 s | 55 s | 1.7 | All right | 0 | 430 |

In runs 4 and 6 the load's very last period, 70 to 75 s after the long pause, had a p99 of 2.02 and 2.17 s. The times above leave that out, and it was not traced. The runs do not show what follows it.
Each commit played its own load. c5d5c733 lacks the later limit on sketches, and the fix of [N8300](bugs/N8300-two-passes-turn-each-other-away.md).

## Five minutes

Two runs at f6e228b0, each with every verdict right, no gap and no move of a lane. There was no time for a third, nor to run 0.4.0 in turn. The limits are those of the first table.

| | First run | Second run |
|---|---|---|
| **All was judged after** | **169 s, or 1.77 times the load** | **139 s, or 2.16 times** |
| Done: lanes; ranges; twins | 145, 169 and 185 s | 134, 139 and 144 s |
| Half of the backlog was judged after about | 79 s | 70 s |
| CPU-s per million: in calm before it, and in the catch-up | 4.30, 2.81 | 2.72, 2.33 |
| Cores, of 12: shards; lanes and links; disk; collector and compiler; not in use | 5.0; 3.8; 0.4; 0.7; 2.0 | 4.8; 4.0; 0.3; 0.8; 2.0 |
| The busiest shard's thread: running, and waiting for a core | 0.67, 0.21 | 0.76, 0.08 |
| Why the last were last | Shards fell from 2.2 to 1.3 times the load once twins were three minutes behind. Four new copies were made, and when is not known | Lanes set the pace, and shards followed within 17 s |
| Withheld, CPU-s | 22 | 4 |

### On the way

One run each. All were stopped early, and are unchecked.

| Commit | New in it | Logged, times the load | Judged | Cores: shards, lanes | Withheld |
|---|---|---|---|---|---|
| 6464c5bd | | 1.3 | 0.12 | 2.8, 4.1 | 8 |
| A trial | Rounds of credit, and the first seconds | 1.4 | 0.36 | 2.4, 3.5 | 961 |
| A trial | Sketches, and leaders that fetch ahead | 1.9 | 0.94 | 4.2, 3.9 | 10 |
| A trial, profiled | Rivals by pairs, and tags that keep their proofs | 1.9 | 1.84 | 4.7, 3.4 | 79 |

In the last, 10.1 of the 12 cores were busy, at 2.74 CPU-s per million.

| Of the nodes' CPU | Share |
|---|---|
| Steps and rows, as in calm | 19% |
| Scanning sketches | 9% |
| Decoding and matching | 7% |
| Twins that copied their leaders' state, at three minutes | 7% |
| Routing and building batches | 11% |
| Reading sources, and telling them the time | 12% |
| Sending them credit and acknowledgements | 8% |

## State beyond memory

`bench/targets pile-up pile-up-tenth`, at 104M instances, with every verdict right. **These are not three runs of three, and none was in turn with 0.4.0,** which has no tiles.

| Workload | Before | p99 now | CPU-s per million |
|---|---|---|---|
| `pile-up` | 1.6 s, at 6.9 CPU-s per million | 1.08 s, half way through the work | 4.5 |
| `pile-up-tenth` | Stopped 180 s behind | 1.47 s, in that same run. 1.18 s at 18a1075c, on an Intel Xeon | 8.2, 7.1 |

## What stands in the way

| Of | What | The measurement |
|---|---|---|
| A pause of 10 s within 10 | Nothing is judged for 3 s, while lanes wait for newcomers | A wait of 1.3 s [gave a false violation](bugs/N8004-a-short-wait-left-a-new-agent-late.md) |
| Four times the load | The CPU. At 2.3 to 2.8 CPU-s per million, 12 cores allow 2.1 to 2.6 times | The shares above. None is a fifth |
| | Each round of credit calls all 40,000 sources | A round takes 1.1 s for 2.5 s of events |
| | Nodes need 8 s to agree on the time after five minutes | 3 and 4 s were judged in the first 11 |
| | A twin may trail by three minutes at most, so it copies in the middle of the catch-up | 7% of the CPU. [Letting it trail longer](feeding-leaders.md) would weaken that promise, and was not taken |
| Six machines on busy hosts | Lanes still move onto machines that are as starved | [Two runs of five](six-machines-carry-it.md#the-last-build-on-busy-hosts) were tens of seconds late |

## Leads from reading the changes

A model read them, and did not try these. Another then followed up the first and the last.

- With `--source-wait 2s`, a crowded source that is out of credit repeats itself as seldom as every 1.45 s. That cannot happen: only a lane whose source wait is at least 5 s slows its sources down (`CadenceTest`).
- A copy that is behind stays short of its frontier by up to one and a half races, until the frontier moves. One that stands still, as on a full disk, delays those alerts. This was left: they wait for what every later alert waits for, and nothing that moves the frontier waits for them.
- `EmitterSession.heldBack` sends a delay of 0 whenever credit trails the clock. Emitters of 0.4.0 heed credit by the same code, and get the lower credit first. Only a record that is over 1 s ahead of the clock, with a bound of over 0.5 s, is sent again at once. Each refusal waits for a commit, so that is no tight loop. This was read, and not run.

Three seeds fail, before these changes too, and are not traced: 14000925308 breaks `NO_SILENT_MISS`, and 14000810046 and 14000810092 fail with `--crowded`. They were later found to be N8402, N8403 and N8404.
