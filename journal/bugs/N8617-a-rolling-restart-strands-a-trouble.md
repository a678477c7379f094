# N8617: after a rolling restart, a trouble's alert stayed open in PagerDuty

State: fixed

**Found by** a tester, which is a model, on real processes, in 2 tries of 4.

**How it showed.** A follower was down for long enough to page. It came back, and the leader was restarted at once. If either of the two then led, "node N is down" stayed open for good.

**Cause.** Only the voters' memories knew which troubles had been told, and the one that ran throughout does not report.

**Fix.** The reporter also keeps their IDs in the verdict log, from level 4. It reads and writes in the background, since that log may be the trouble. That also covers a restart of all voters, which the manual had excused.

**Not used.** Having every voter report for a while after a change of leader. Slack and webhooks would get each list three times.

**Test.** `PagerDutyTest.alsoByOneThatHasOnlyJustStarted`.

**Left.** A trouble that is told in the last 5 s before all voters restart, or while the log is away, is not stored.
