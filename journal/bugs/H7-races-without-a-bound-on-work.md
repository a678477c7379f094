# H7: races had no bound on their work

State: partly fixed

**Found by** models, with a seeded search, under load and by trying the documented limits.

**How it showed.** One post of 12,000 lines hung the cluster, and so did 384 racing events a second on one parent. One trace of 60 events took 143 s.

**Cause.** Each event was compared with every other in its bounds, each child of a racing parent was replayed alone, and nothing capped the scenarios of a slice.

**Fix.** With L7 and V2: the search passes over runs of events that cannot race (`Rivals`), children that are alike share a replay, and a slice with too many scenarios becomes unknown.

**Tests.** `LargeFamiliesTest`, `EveryTruthPropertyTest`. `CostOfRacesTest` has the known bug.

**Left.** Children that have events of their own are each replayed with all of their parent's. A stretch's search is one turn, which the shard's other rules wait for.
Simulator seed 72000201 once took 233 s, in `Orders.tryAll` among timers. It was not traced.
