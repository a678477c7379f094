# N2713: backtests gave violations that the cluster only suspected, or had withdrawn

State: fixed

**Found by** two testers, which are models.

| Script in `finds` | Cause | Fix |
|---|---|---|
| `teams/dismissal_ends_backtests_opening_gap.py` | A logged `gaps dismiss --all` also covered the backtest's own opening gap, which the operator never saw | In a backtest no dismissal covers a rule's past |
| `teams/backtest_ignores_calendar_skew.py` | Only shards weighed the distance between cluster time and the wall clocks | `Backtest` does too |
| `core/backtest_until_keeps_a_false_violation.py` (N3102) | Reading stopped at `--until`, and a late event that withdraws a violation is logged later | It reads to the end, and prints only what lies before `--until` |

**Test.** `KeptEventsTest.aDismissalOfAllGapsLeavesTheOpeningOne` and
`aNewcomersLateEventWithdrawsAViolationThoughItComesAfterTheEnd`. The skew has only its script.

**Cost.** `--until` no longer saves any reading.
