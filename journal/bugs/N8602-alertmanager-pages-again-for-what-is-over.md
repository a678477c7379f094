# N8602: after a failover, Alertmanager paged again for violations that were over

State: fixed

**Found by** a model that read the fix of [N7604](N7604-alertmanager-misses-endings.md).

**How it showed.** An open violation holds the saved cursor for ten minutes. The next courier read a later one whose alert had been resolved, and fired it for long enough to notify.

**Cause.** Nothing stored said that an alert had been ended.

**Fix.** The IDs of violations whose own alerts were resolved, acknowledged or withdrawn are stored with the groups. A courier passes them over as it reads, like muted ones, so they cannot join a new group either.
An ID is noted only when its alert ends, which for a resolution is after it has notified. It has 64 bits, since a false match would lose a page.

**Test.** `AlertmanagerTest.theNextCourierDoesNotFireWhatIsOver`.

**Cost.** One small write after alerts have ended, from level 4. They share the destination's 8 KiB, which holds some hundreds, and the oldest give way first. Beyond that, and for violations that shared an alert, a failover still repeats, as the manual allows.
