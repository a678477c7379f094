# N2720: with many teams, history forgot far below its limits

State: fixed

**Found by** a tester, which is a model, with `finds/teams/history_forgets_far_below_its_limits.py`. With 102 teams, a
file of 100,000 characters could not be rolled back.

**Cause.** Each team got an equal part of the eight million characters, used or not.

**Fix.** What some teams do not use is shared among the others.

**Test.** `TeamRulesTest.aTeamsHistoryMayUseTheRoomThatOthersDoNot`. **Cost.** None.
