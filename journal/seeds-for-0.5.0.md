# New seeds for 0.5.0

The aim was 1,000 new mixed seeds that break no invariant. **It was not met:** [the last 1,000](#the-last-thousand) had three failures. One is a false violation in a backtest. A run stops at its first failure.
Seeds from 15000000000 have a backlog, and those from 16000000000 are [strained](strained-seeds.md).

| Commit | From | Passed | Failures |
|---|---|---|---|
| `e1f756ab` | 14100000000 | 597 of 600 | N7952, and N8401 twice |
| `e1f756ab` | 15100000000 | 297 of 300 | N7952, and N8403 twice |
| `56066631` | 14200000000 | 400 of 400 | |
| `56066631` | 15200000000 | 200 of 200 | |
| `49ba18f2` | 14300000000 | 300 of 300 | |
| `49ba18f2` | 15300000000 | 98 of 100 | 15300000031 is N8411, and 15300000053 is open |
| `dc865651` | 14500000000 | 747 of 750 | 14500000182 is V23, 14500000293 is N8411, and 14500000655 is open |
| `dc865651` | 15500000000 | 230 of 230 | |
| `dc865651` | 16500000000 | 17 of 20 | 16500000004, 16500000007 and 16500000016 are N8412, which has since been fixed |

That thousand had six failures. These are the ones that nobody had traced, with two from other runs:

| Seed | Cause | State |
|---|---|---|
| 14500000655 | The product: [N8800](bugs/N8800-a-drain-drops-a-cut-off-nodes-events.md) | Fixed |
| 15300000053 | The product: [N8803](bugs/N8803-a-race-suspect-with-no-racer.md) | Fixed |
| 15000850047 | The product: [N8509](bugs/N8509-an-open-match-that-the-oracle-does-not-allow.md) | Open. A needless suspect |
| 14500000182, 8000004143 | The product: [V23](bugs/V23-violation-or-suspect-by-chance.md) | Open. The stored violation is true |

## The next sweeps

| Commit | From | Passed | Failures |
|---|---|---|---|
| `118eb36e` | 14600000000 | 750 of 750 | |
| `118eb36e` | 15600000000 | 229 of 230 | The oracle: [N8804](bugs/N8804-the-oracle-lacked-an-ignored-late-event.md) |
| `118eb36e` | 16600000000 | 18 of 20 | The oracle, twice: [N8805](bugs/N8805-the-oracle-demanded-a-trim-inside-a-delivery.md) |
| `3249a918` | 14700000000 | 599 of 600 | The oracle: [N8807](bugs/N8807-the-oracle-allowed-no-gap-for-a-newcomer-after-a-jump.md) |
| `3249a918` | 15700000000 | 200 of 200 | |
| `200d5d5d` | 14800000000 | 699 of 700 | The product, with a false violation: [N8808](bugs/N8808-a-window-that-may-have-been-zero-divides.md) |

Each of those five seeds now passes.

## The last thousand

These had never been run, and were run once, at `5d97c105`.

| From | Passed | Failures |
|---|---|---|
| 14900000000 | 748 of 750 | 14900000378 and 14900000651 |
| 15900000000 | 230 of 230 | |
| 16900000000 | 19 of 20 | 16900000007 |

| Seed | What it shows | State |
|---|---|---|
| 14900000378 | Twins say that they differ, after a rule with windows was suspended and resumed. Their states were equal, and only the sums of their steps were not. The seed passes at `118eb36e` | Fixed since, and in `seeds.csv` |
| 14900000651 | A false violation in a backtest with a hole | [N8809](bugs/N8809-a-backtest-reports-a-key-again-after-a-hole.md), fixed since |
| 16900000007 | A suspect after a restore, which may be the oracle's mistake | [N8810](bugs/N8810-a-restore-after-full-disks-doubts-another-lanes-types.md) |

The product changed after that commit.

## After the last fixes

A thousand more that had never been run were run at `746b656d`, whose product is that of `01c4eccf`: 750 from 14950000000, 230 from 15950000000, and 20 strained ones from 16950000000. None broke an invariant of the product, but they did not pass in one go.
With five strained seeds at once in 7 GiB, the simulator itself ran out of heap while it copied fake disks, and reported 16950000015 as a crash. That seed, and the six that had not ended, passed one at a time with 12 GiB.
The open bugs that earlier seeds found did not occur in these.
