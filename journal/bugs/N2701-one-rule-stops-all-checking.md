# N2701: one accepted rule stopped all checking for minutes

State: partly fixed

**Found by** a tester, which is a model, with `finds/teams/one_rule_stops_all_checking.py`.

**How it showed.** `at most 100 distinct` held every shard for 198 s, and 1,024 states with a past for 39 s.

**Cause.** `StoredTimes.keepsErrors` went through all assignments once for each assignment. `Deviations.search` took every state's steps again in each round.

**Fix.** Both stop when nothing changes.

**Test.** `LargeRulesTest`, whose cases take 0.2 s and 1 s. They only have a timeout of 60 s, so the second may pass without the fix on a fast machine.

**Cost.** None.

**Left.** Case `states` still fails: 18 s on a busy machine, against a limit of 8 s. The analyses have no budget, and still run on the shard's thread. A search costs about states times table cells. Treating a large rule as "in any state" would bound it, but could doubt it for ever.
