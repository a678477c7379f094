# N41: after a true override, the old leader never rejoined

State: fixed

**Found by** a model that tried to break the fix of [L2](L2-parted-maps.md) on real processes. That fix caused it.

**How it showed.** The last leader had proposed something that nobody got. After a true override it returned, called the cluster a second controller, and stayed out. Logs waited for it.

**Cause.** Descent was judged by the tip of a voter's log. That was chosen on purpose, since a restarted voter did not know whether its last entry had been committed and acted on. How often a leader
that has lost its followers proposes something was misjudged.

**Fix.** Voters too keep the newest committed map on disk, and descent is judged by that. The leader's `status` now names a node that runs but has parted, where it said only "down".

**Tests.** `PartedHistoriesTest.anOldLeaderFollowsAnOverride…`. `ConsensusTest` demanded one file under `controller/`, and now demands one for each of the two ledgers.

**Cost.** A second small synced write for each map on voters. Nothing waits for it.
