# W28: Alertmanager's grouped alert fired on after all its violations were withdrawn

State: fixed

**Found by** a model that tried the defaults with a real Alertmanager.

**How it showed.** Thirty violations became 20 single alerts and one for the rest. All thirty were withdrawn. The single alerts ended, but the grouped one went on firing with `verdict="violation"`.

**Cause.** A withdrawal ended the alert with its violation's ID. A group had only a count, and nothing knew its members. After a failover nothing knew even its labels.

**Fix.** When a rule has withdrawals, `WithdrawalSearch` reads its groups' stretches of the verdict log again, and a group ends if none of its violations stands. Only the last of these options was built.

| Option | Why not |
|---|---|
| Count withdrawals by their violations' times | Shards publish at their own pace, so groups overlap in time. A true violation's alert could end |
| Keep each group's IDs in memory | A storm has 500,000, and each of 200 destinations has about 1 MiB. Storms are just what a late source withdraws |
| A filter of the IDs | It has the same bound, and cannot tell when it is empty |
| **Search the log, 16,000 violations at a time** | Chosen. One standing violation is remembered for each group, so that a trickle of withdrawals reads only new log. It runs beside the courier |

**Across failovers.** A new courier fires the last ten minutes again under new labels, so it must end the old ones too. Asking Alertmanager what fires would need no state, but needs a right to read, and cannot tell two destinations' alerts apart.
So a group's labels are stored in the verdict log before it fires, as the value `fired-alerts/NAME`. An inherited group ends at its rule's first withdrawal, once its violations have been fired again.

**A wrong guess.** I took single alerts to be done with since [N110](N110-withdrawn-alerts-after-failover.md). On real processes, 60,000 violations were withdrawn after the courier's node had been killed and had come back. All four groups of three couriers ended
within 10 s, but ten single alerts fired on: a new courier ends only 1,000 unknown alerts at a time. Storing the single alerts with every notification would write more to the log than a trickle of verdicts does. So they are stored only while there are groups.

**Tests.** Five cases of `AlertmanagerTest`, from `aGroupEndsWithItsLastViolationThoughSingleAlertsAndOtherGroupsStand` on. In each, a violation that stands keeps its alert.

**Cost.** For 15 minutes after a group has fired, each notification of violations first writes up to 8 KiB to the verdict log. A notification of withdrawals, or a reminder, waits up to 0.1 s for a search.

**Limits.** Alerts that do not fit those 8 KiB, and groups that an earlier release fired, are not ended after a failover. They are not sent again either, so Alertmanager ends them after its `resolve_timeout`.
