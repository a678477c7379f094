# N3606: a backtest after a rolling upgrade gives violations that the model lacks

State: open

**Found by** a tester, which is a model, at commit f42c316b, with `finds/upgrade/rolling_upgrade.py`. This is its account. No fix has been merged.

Three secured nodes go from 0.2.0 to this release, back, and up again. The live verdicts equal the script's model. A backtest of that time exits with 3, and in three runs had
553, 920 and 329 violations that the model lacks. A run at 6de7f98a had 244. Those that were printed are of window rules with small sums, such as a total of 1.

**Suspected cause.** Not traced. A rolling restart left holes in the kept events (N2601), windows start empty after a hole, and messages stated their sums as facts (N2817).
It is not known whether only the old nodes made the holes. The script has not been run with the fixes of those two.
