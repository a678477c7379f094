# N110: after a failover, a withdrawal did not resolve its alert in Alertmanager

State: fixed

**Found by** a model that tested a real Alertmanager. baf7057 has it too.

**How it showed.** Thirty violations each had an alert of their own. After a failover, or after `destinations add` was run again, withdrawals resolved only ten. The others fired until Alertmanager's own timeout.

**Cause.** A new courier reads the last ten minutes as one notification, which gives a rule only ten single alerts. It ended only the alerts that it had fired itself.

**Fix.** In its first ten minutes a courier ends a withdrawn violation's alert whoever fired it, since the withdrawal has all its labels.

**Test.** `AlertmanagerTest.andIfAnEarlierCourierFiredIt`.

**Cost.** In that time Alertmanager may be told of the end of up to 1,000 alerts at once that never fired. More withdrawals than that left some alerts firing, until [W28](W28-grouped-alert-fires-on.md).
