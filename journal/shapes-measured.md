# What each shape costs, and what a past adds

## The problem

The aim is that no single rule or batched feed costs over twice what Tallyfin does through emitters, and twenty rules at most five times. **All three are missed.**
`bench/shapes` starts its rules with no past. Users' rules have one by default, and it was not known what that adds.

## On a cluster

Commit `68e0b94c`, two nodes of one core, and one more core for the load, any relay and the broker. Other work loaded the machine's other cores. Each cell is one run.

```sh
SLICEWATCH_NO_PAST=1 NODES=2 CORES=1 MEMORY=4g bench/shapes SHAPE --ways WAY --rates 50000 --warmup 50 --seconds 15
```

| Cell | Seed | Machine's load | CPU-s per million | Times Tallyfin's 6.93, and 4.50 | Aim |
|---|---|---|---|---|---|
| Tallyfin | 27167, 2447 | 50, 16 | 6.93, 4.50 | | |
| `window-sum` | 28230 | 51 | 13.0 | 1.9, 2.9 | 2 |
| `rate-limit` | 15473 | 68 | 14.2 | 2.1, 3.2 | 2 |
| `peaks` | 2372 | 73 | 14.9 | 2.2, 3.3 | 2 |
| `look-up` | 14428 | 13 | 9.6 | 1.4, 2.1 | 2 |
| Twenty rules | 5193 | 64 | 38.8 | 5.6, 8.6 | 5 |
| Tallyfin as posts | 29005 | 94 | 20.9 | 3.0, 4.6 | 2 |
| Through Kafka, with the relay | 3916 | 35 | 17.4 | 2.5, 3.9 | 2 |
| Through OTLP in JSON, with the receiver | 10695 | 38 | 34.0, behind at 41,900/s | 4.9, 7.6 | 2 |

Every run passed its check of the verdicts. Tallyfin's own figure moves by half with the machine's load, so compare a cell with the run at a like load. At this rate fixed costs flatter the multiples.
The other cells, backtests and the small size were not timed, and nothing was timed alternately with 0.3.0. [`check`](untried-races.md#on-a-cluster-and-through-check) was timed earlier.

## In one process, with a past

A scratch driver played each shape through a router and two shards on one thread, at 100,000 events/s of event time. The rules had begun an hour before, with a past. Posts have bounds of 50 ms, and emitters of 2 ms. Neither had tags.
These are ns of the shards' CPU for an event in one copy, at `b67779f6`, before the changes below. Each is one run.

| Shape | Emitters | Posts | Shape | Emitters | Posts |
|---|---|---|---|---|---|
| Tallyfin | 760, with no past | 6,700 | `wide` | 420 | 5,200 |
| `deadline` | 350 | 5,100 | `hand-offs` | 1,400 | 5,100 |
| `saga` | 830 | 2,400 | `per-all` | 1,200 | 3,800 |
| `leases` | 790 | 1,400 | `distinct` | 1,900 | 4,700 |
| `rate-limit` | 3,200 | 5,400 | `escalation` | 490 | 2,000 |
| `window-sum` | 2,700 | 5,500 | `peaks` | 2,700 | 6,100 |
| `look-up` | 1,500 | 7,200 | `ledger` | 1,200 | Stopped after 100 s |
| `three-levels` | 1,200 | 2,900 | `stock` | Not noted | Stopped |

**That column overstates posts.** Its passes were 100 ms long, and a cluster's are 400 ms under such bounds. Tallyfin as posts with no past took 8,300, 4,900 and 2,900 ns with passes of 25, 100 and 400 ms. The runs below have a cluster's lengths.

## The two worst cells

| Cell, with a past | `b67779f6` | `5d439592` | Bytes allocated for an event |
|---|---|---|---|
| `ledger` as posts, 30,000/s | 19,000, 33,500, 24,500 | 7,300, 8,600 | 21,000, then 5,300 |
| `stock` as posts, 30,000/s | 29,700, once `ledger` was mended | 7,900 | 30,600, then 6,300 |
| Twenty rules | 20,100, 29,000, 28,900 | 13,900, 22,700 | 14,200, then 6,700 |

The first and last rows are alternate runs with seeds 701 to 703, on a core that was shared. The third run of the new code was cut off. In each pair the verdicts were the same, byte for byte.

**Totals near a limit.** Under a gap, a race's replay must say when its orders come to agree, since the gap may have met what another order left. So a stretch could not end inside a chain of races. It was cut back by 0.4 to 1 s, and every replay of the rule began again: 3.3 replays for each event.
But a past leaves a total unknown, so another order adds nothing. A rule that only keeps totals now looks for no such moment while each of its gaps hides all its sums (`Edges.ordersAddNoDoubt`). That took `ledger` from 27,200 to 7,700 ns. Letting other events read the total did the same for `stock`.

**Keys that have rested.** A rule such as `at most 20 times in any 1s` restarts its timer at each event. So its past never ends, since a key may have been busy ever since. Every deadline, and every event that a row ignores, was shown to the reasoning about gaps, which then found that the key was exact.
A step is now spared that if its row opened after the gaps could last matter, and the key has no mark, case or race (`Interest.Untouched`). The sieve takes such a rule's events on keys with no row again.

| One of the twenty rules, one run | No past | A past, before | After |
|---|---|---|---|
| `no_retry_once_refused` | 350 | 1,070 | 470 |
| `card_declines` | 420 | 1,620 | 850 |
| `card_countries` | 930 | 2,490 | 1,450 |
| `card_burst` | 810 | 1,810 | 1,510 |

`EveryHistoryTest` has the same counts in all 42 rows after both changes.

## What failed

| Try | Result |
|---|---|
| Ending a stretch early by as much as the last one had to be cut back, up to four bounds | 22,000 to 19,300 bytes for an event. The cut was up to four times that limit. It was taken out |
| Keeping a step's slice for its next question about races | 5,100 to 4,700 ns for one rule of Tallyfin's posts, which is within the noise. It saves 6% of the allocation, and stays |

## What stands in the way

| Cell | Where the time goes | What it would take |
|---|---|---|
| Posts, with no past | Of the shard's 2,900 ns, 43% finds and stores races, and 37% is the sieve. Picking is 15%, and putting a replay off 11% | [A log of races in the sieve](untried-races.md#what-is-left) |
| Posts, with a past | `holds_end_with_account` takes 5,100 ns in place of 1,700. Half of that opens and steps a case for each raced hold, for the 14 days that its past lasts | A mark in place of the case, which would be less exact |
| Windows | A third opens a key's entry, and a third stores and expires it | Windows in the sieve's rows |
| `at most 100 times` | Each event moves 100 stored times | A ring of times in the row, which is a new format |
| Twenty rules | 77% is in the rules that the sieve cannot take, with windows or stored times | The last two |
| OTLP | The receiver takes 11 µs for a record, of which Protobuf's parser of JSON is 5 | A streaming reader. It would still miss. Protobuf's own encoding was not timed |
