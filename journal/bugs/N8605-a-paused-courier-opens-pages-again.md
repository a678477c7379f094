# N8605: a courier that had been paused opened resolved alerts in PagerDuty again, for good

State: fixed

**Found by** a tester, which is a model, on real processes, in 2 runs of 2. With a kill in place of the pause it passed.

**How it showed.** The verdict log's primary was paused amid a burst of triggers. Its successor triggered and resolved them all. It woke, and triggered two to five again.

**Cause.** The journal had it that two couriers "only repeat a notification". But a trigger after a resolve opens a new alert. The old courier's stores also followed the log to its new primary, and overwrote the successor's.

**Fix.** PagerDuty has no fence, and a pause may fall between any check and its call. So there are three parts.

1. A courier stores values only while its node is the primary.
2. It stores before each trigger, so at most one can be stale.
3. When it steps down, it reads the successor's state, and tells that one alert's ending again if it has one.

An ending is stored before it is told. So either the old courier sees it, or it is told after the stale trigger.

**Test.** `PagerDutyTest.aCourierThatWasPausedLeavesNoAlertOpenThatItsSuccessorHasResolved`, and the tester's script.

**Cost.** One small write for each trigger and ending, which are 0.6 s apart.

**Left.** One alert may stay open if the node dies between its stale call and the check, or below level 4, where resolved alerts are not stored. `PagerDutyTest.norDoesOneThatDiesAsItWakes` is expected to fail.
No other node learns when that call lands, and PagerDuty's Events API cannot be asked what is open. A successor could only resolve every alert that was untold at its takeover again and again, without end, from a budget of 120 calls a minute. That was not built.
