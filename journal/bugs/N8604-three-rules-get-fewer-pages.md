# N8604: with three or more rules in one notification, each got fewer than 10 alerts from PagerDuty

State: fixed

**Found by** a tester, which is a model, by reading.

**How it showed.** Three rules failed ten times each. Four violations of each went into a shared alert, which never ends by itself.

**Cause.** A notification made at most 20 calls, so that the next would not wait for long, and what was beyond a rule's share lost its own alert.

**Fix.** Those triggers are put off, like endings, and hold the cursor until they are made. So later violations still pass them.
That goes on while fewer than 100 alerts of the last ten minutes are open, since only 200 are remembered, and the others are for rules' first pages.
At first older ones counted too. Many rules never resolve, so in time every destination would have had the bug back.

**Not used.** Making all the calls at once. With 10 rules the next violation would wait a minute.

**Test.** `PagerDutyTest.eachOfThreeRulesGetsTenAlertsAndNoLaterViolationWaitsForAll` and `oldAlertsThatNeverEndLeaveRoomForARulesLaterViolations`.
