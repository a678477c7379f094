# N2701: one accepted rule stopped all checking for minutes

State: fixed

**Found by** a tester, which is a model, with `finds/teams/one_rule_stops_all_checking.py`.

**How it showed.** `at most 100 distinct` held every shard for 198 s, and 1,024 states with a past for 39 s.

**Cause.** `StoredTimes.keepsErrors` went through all assignments once for each assignment. `Deviations.search` took every state's steps again in each round.

**Fix.** Both stop when nothing changes. That left `states` at 18 s, and two more causes. A search worked out each state's step again for every other state, so `States` now keeps them. And `LongerTimers.mostAddedStates`
went through the whole rule once for each state, which a profile showed to be half of what was left.

A search still costs about states times table cells. Seven shapes of 1,024 states took 0.4 to 3.3 s on busy cores, compiling included. So `AnalysisBudget` refuses a rule whose product is over 20 million, and a team whose rules' products add up to over 10 million.

| Not used | Why |
|---|---|
| Treating a large rule as "in any state" | It could stay in doubt for ever |
| Analysing on another thread | Searches depend on the gaps, so they are not known beforehand |
| One budget for the cluster | One team could use it up, and a large backup could not be restored |

**Test.** `LargeRulesTest` bounds the bytes that the analysis allocates, which do not depend on the machine. `TeamRulesTest.rulesThatWouldTakeLongToAnalyseAreRefused`. Both cases of the script and their controls pass.

**Cost.** Such rules are refused. Stored ones still load. One near the budget holds up its shards for a second or more when it starts, and an operator may apply several.
