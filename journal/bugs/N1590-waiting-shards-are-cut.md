# N1590: shards that only waited were cut, and the hot one was cut late

State: fixed

**How it showed.** On 256 one-core machines at 5.12M events/s, the hot range was cut after 27 s, in two, and again after 50 s, when it needed 2.55 cores. Some 40 optional moves ran between those cuts.
Later nearly every range "needed 1.1 of a core" while its thread used 0.05 to 0.1. 256 copies became 850, and the cluster never caught up.

| Cause | Fix |
|---|---|
| Demand is CPU time over event time. A copy that waits for a lane has fixed costs, and covers next to no event time | If a range's leading copy runs at under 0.8 of real time, with no backlog and under half a core, its demand is at most what it uses. That time does not count towards a merge |
| With the sieve, the forecast for a step was lowered from 400 to 100 ns, so that four nodes would make no needless cut. The large cluster then made no cut when its load came | From 48 nodes on, the forecast is 400 ns again. It is not lowered by measurement there, since just after a jump that divides the old CPU time by the new steps |
| Evening out went on while alerts were late, and each new copy has every lane route its log again | While some range is over a second late, only a node with a backlog gives a copy away |

The second cause comes from reading the code and its history: the logs hold no samples.

**Not chosen.** To ignore a waiting copy's reports would leave a new leader with no figure for it. To stop every move while late would keep the copy that all wait for on its starved node.

**On real machines** the first cut then came after 1 s, and no other range was cut or moved for 67 s. [A cold start at that load still collapses](../hundreds-of-machines.md#after-the-fixes), and many ranges are then cut. [S9](S9-speeds-not-met.md) keeps that open.

**What remains.** A piece that is still too hot is cut again only once its new copies have reported. Copies that have a backlog and get little CPU still count at CPU time over event time.

**Tests.** In `RepeatedAssignmentsTest`: `rangesThatOnlyWaitForALateLaneAreNotCut`, `amongManyNodesASurgeOfDearStepsIsCutAtOnce` and `eveningOutWaitsUntilTheClusterHasCaughtUp`.
