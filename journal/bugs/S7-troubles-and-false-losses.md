# S7: destinations were told wrong things about troubles and losses

State: fixed

**Found by** a model testing the connectors on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After a failover, Alertmanager was told that it had missed verdicts that it got | Its saved cursor trails by ten minutes, and all that had expired after it was taken for unsent | The progress also says how far it has `told`. `CourierTest.whatAlertmanagerGotIsNoLossWhenItHasExpired` |
| After a power cut, `troubles` destinations never heard that the cluster waited for an operator | A node learnt of them only from the map, which takes a leader | Each voter keeps them in its file `membership`, and serves them from its start. `MembershipKeeperTest` |
| A webhook was left advising `override` for a healthy cluster | The voter that reported without a leader fell silent when the leader woke, whose own list had never changed | That voter goes on until its list is empty. A node that has not been reporting forgets what it last told |

**Cost.** A destination's progress has one more member, which reads as 0 from older releases.

Voters' `membership` files hold the secrets of `troubles` destinations, as their state already did.

**Left.** The last row has no JUnit test, only a run on real processes.
