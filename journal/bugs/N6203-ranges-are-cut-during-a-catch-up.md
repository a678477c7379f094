# N6203: the balancer cut ranges during a catch-up, and the cluster then lost ground

State: fixed

**Found by** a model, in [the last runs of pausing twins](../pausing-twins.md), at 2M events/s on 12 cores.

**How it showed.** After a pause of 60 s, 14 copies became 28 within 15 s, and then 38. A run with a kill had 7 moves, and a p99 of 22 s. A cold start split a range after 3 s.

**Cause,** from reading, and from the reports in a small run. Which of the three made each cut was not traced.

- Demand is CPU over progress. A backlog comes in blocks, so one report has a block's CPU and the next its progress. The fast reports were thrown away as leaps, and only the slow ones counted.
- A lane capped its sampled rate at the last one that it had seen while prompt. After a failover it had seen none, and after a stall often only a trickle. Its backlog then looked like a surge.
- The limit of a quarter of a core, which makes room for the next catch-up, applied to forecasts and to a cold node's figures.

**Fix.** While leaders catch up, a report changes a range's demand only if the copy lost time with a thread to itself. A lane divides by the event time that its sample covers, and remembers no rate.
The lower limit applies only while alerts are prompt and the load has not just changed.

**Test.** `BalancerTest.aBacklogThatComesInBlocksMakesNoRangeLookLarge`, `aColdStartCutsNothingThatAThreadCanCarryUntilTheLoadHasSettled` and `RouteSamplerTest` each fail without their part. The first did not until it checked the demand itself: the model's nodes had no idle cores for a cut.
`aRangeThatOverrunsItsThreadIsCutWithinSecondsThoughAlertsAreLate` shows that a hot range is still cut.

**Cost.** A hot range that gets under three quarters of a core is cut only after the catch-up's grace of 15 s, unless the lanes foresee it.

**Left.** This was not why [a pause takes so long](../after-a-stall.md). A cluster that does not gain is still rebalanced, and a cut that began before a stall goes on in it.
