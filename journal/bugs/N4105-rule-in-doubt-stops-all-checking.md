# N4105: failures of one large rule in doubt hold up all other rules

State: fixed

**Found by** a tester, which is a model, with `finds/edits/rule_in_doubt_stops_all_checking.py`.

**How it showed.** A team applies a rule of 1,000 states whose timers lead to each other. It is within the budget of [N2701](N2701-one-rule-stops-all-checking.md), and its past is a gap.
After 100 keys had each failed once, another rule's alert took 15 s on crowded cores, and 1 s with `--fresh`. With the script's 600 keys it took 23 s.

**Cause.** By stack samples: for each failure, `Cases.presume` replays the key, and `Drift.explore` follows the timers from every state. Other rules get no turn meanwhile.

**Fix.** A replay through over 32 worlds counts against the rule's turn, so the rule is interrupted like a storm. `Drift` also searched all its visits at each move, and now searches only those of one state, in the same order.

**Test.** `InterruptionsTest.replayingAFailureThroughManyStatesCountsAgainstTheTurn` fails without the count. The script waits 2 s, and its control 1 s.

**Cost.** That work also counts towards the rule's share.
