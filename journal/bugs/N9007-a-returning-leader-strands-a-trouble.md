# N9007: a leader that came back left its successor's trouble open in PagerDuty

State: fixed

**Found by** a tester, which is a model, on real processes.

**How it showed.** The leader was cut off, and its successor paged for that. The cut healed, the successor was restarted, and the first led again.

**Cause.** A reporter read the stored troubles once, and again only if it had seen another node report.

**Fix.** It reads them at each report, every 5 s, and takes over any that it did not store itself. It writes only after that.

**Test.** `PagerDutyTest.andByOneThatLeadsAgainWithoutHavingSeenTheOther`.
