# N7604: past 100 endings Alertmanager's alerts went on firing, and a quick one paged nobody

State: fixed

**Found by** a tester, which is a model. After one `alerts ack` of 300 IDs, 100 to 150 alerts were still sent. With a real Alertmanager, a violation that was resolved within `group_wait` notified nobody.

**Cause.** The receiver ended alerts only for endings that a notification spelt out, and did so at any age. Alertmanager drops an alert that is resolved before its group's next flush.

**Fix.** Every receiver gets each ending as it is read, and again once a violation that it ends has been sent. A resolved violation's alert fires until it is older than the longest `group_wait` and `group_interval`. An acknowledged or withdrawn one ends at once.

The status page leaves out defaults, so 5 minutes count unless the top route states an interval. They also count if the page cannot be read. Ending at once there would be quicker, but can lose the page.

**Test.** `AlertmanagerTest.soDoesOneThatNoNotificationSpellsOut` and `aResolvedViolationFiresUntilTheDefaultIntervalHasPassed`.

**Cost.** A resolved violation's alert ends up to 5 minutes 20 s later, with Alertmanager's defaults.
