# New seeds for 0.5.0

The aim was 1,000 new mixed seeds that break no invariant. **It was not met:** the last 1,000 had six failures. None showed a lost alert or a false verdict, but a run stops at its first failure.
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

The product changed after `dc865651`, and no sweep has followed.

## Open

None of these is in `seeds.csv`, and none has been traced.

| Seed | What it shows |
|---|---|
| 15300000053 | A needless `race:` suspect in a `per all` rule, after a window's sum has overflowed |
| 14500000655 | No disk was full, but 2.1 s of events are not kept for backtests. The backtest says so. It fails with N8411's fix too |
| 15000850047 | At `fe52222f`, an unsure look-up that the oracle finds no reason for |
