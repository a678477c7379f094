# H1: one failed link stopped every alert

State: fixed

**Found by** a model that checked clients' records against the promises, on real processes.

**How it showed.** With the link between two nodes cut, neither being the controller's leader, alerts were as late as the cut was long. `status` had no wait.

**Cause.** Each node led a lane and held one twin of a shard, so each twin lacked a lane. Both nodes reached the controller, so nothing moved.

**Fix.** A node whose shards get nothing from a lane for 2 s knocks at that lane's node, and reports it after four knocks without an answer. If the leader hears both
ends for four more seconds, it [shuns](L25-full-disk.md) one: the one that the cluster can spare, not itself, and rather the one with more failed links. The node goes on knocking, so the end of the
fault is seen too. Only suspects are knocked at, since every node calling every other would not scale.

**Test.** `OneLinkTest`.

**Cost.** Alerts are about 12 s late when a link fails, and a whole node is idle until it heals.

**Left.** The shunned node still takes posts, and cannot pass on those for the other end's lanes. Types that are posted without times therefore have a `delayed` gap
while the link is down.
