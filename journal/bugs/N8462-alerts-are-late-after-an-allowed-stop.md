# N8462: just after a burst, alerts were late after a stop that `can-stop` had allowed

State: open

**Found by** a tester's [script](../scripts-of-backlogs.md) for [N7017](N7017-a-resting-twin-is-taken-for-a-level-one.md), on three nodes of one core each.

**How it showed.** `can-stop --wait` waited until the twin of that node's leading copy was level, and said yes. Other twins were still 9 to 43 s behind. The node was stopped, and started 5 s later. Alerts were then 16 and 29 s late in two runs.
With the load cut to a third after the burst they were 20 s late, so the two cores that were left do not explain it.

**Cause.** Not traced. The machine was busy in all three runs, and the control, in which every twin is level first, could not finish. So it is not known whether the trailing twins matter, or the restart on shared cores does.

**Test.** None.
