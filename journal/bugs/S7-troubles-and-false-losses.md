# S7: destinations were told wrong things about troubles and losses

State: partly fixed

**Found by** a model testing the connectors on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After a failover, Alertmanager was told that it had missed verdicts that it got | Its saved cursor trails by ten minutes, and all that had expired after it was taken for unsent | The progress also says how far it has `told`. `CourierTest.whatAlertmanagerGotIsNoLossWhenItHasExpired` |
| A webhook was left advising `override` for a healthy cluster | The voter that reported without a leader fell silent when the leader woke, whose own list had never changed | That voter goes on until its list is empty. A node that has not been reporting forgets what it last told |

**Cost.** A destination's progress has one more member, which reads as 0 from older releases.

**Left.** After every node has restarted, and while there is no leader, `troubles` destinations hear nothing: a node learns of them only from the map.
