# N3606: a backtest after a rolling upgrade gives violations that the model lacks

State: fixed

**Found by** a tester, which is a model, at commit f42c316b, with `finds/upgrade/rolling_upgrade.py`.

Three secured nodes go from 0.2.0 to this release, back, and up again. The live verdicts equal the script's model. A backtest of that time exits with 3, and in three runs had
553, 920 and 329 violations that the model lacks. A run at 6de7f98a had 244. Those that were printed are of window rules with small sums, such as a total of 1.

**Cause.** Nodes of 0.2.0 leave holes in the kept events when they stop (N2601), windows start empty after a hole, and messages stated their sums as facts (N2817). The steps were true violations, since the script's rules fail whatever the sum is.

**Fix.** Those of N2601 and N2817. With them the script still counted 824 false violations, since it compared messages, and an unknown sum is now shown as `?`. It now accepts that only if the backtest exits with 3, and the same rule, key and time have a stored violation. A tester, also a model, read that change and found it sound.

**Test.** The script and its control pass. In one run that began its load after the last old node had gone, five restarts at level 1 made no hole, and the backtest found all 1,701 violations.

**Left.** What a node of 0.2.0 did not write cannot be kept. The backtest names each hole and exits with 3, so the script's case `kept` is not expected to pass from 0.2.0.
