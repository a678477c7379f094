# H7: races had no bound on their work

State: fixed

**Found by** models, with a seeded search, under load and by trying the documented limits.

**How it showed.** One post of 12,000 lines hung the cluster, and so did 384 racing events a second on one parent. One trace of 60 events took 143 s. Simulator seeds 72000201, 93000544 and 93000731 took minutes.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Each event was compared with every other in its bounds | With L7 and V2, the search passes over runs of events that cannot race (`RaceCandidates`) |
| Each child of a racing parent was replayed alone | Children that are alike share a replay |
| Nothing capped the scenarios of a slice | A slice with too many becomes unknown |
| After a large race a timer may fire at any moment. If it starts itself, each round seemed able to end later than the last, so every event used up its 200,000 steps and was then left untried | A timer that fired before an event started the next by then. Such events are now tried, and those seeds take seconds |
| A stretch's replays were one turn, which the shard's other rules waited for | A rule's replays stop after 500,000 steps, between any two moves, and go on in the next turn (`Hearing`). The rule stays at its cut, and slows intake only after 30 s, as in a storm |

Three traps in the last. A hearing that ends with no progress must be remembered, or the same search would start again for ever and never be shown more. And the end of a rule's earlier, interrupted stretch must not
clear what the hearing has picked. And a hearing is dropped if gaps have come to matter: the two places that asked that differed after a merge, and the search never ended. They are one method now.

**Tests.** `LargeFamiliesTest`, `CostOfRacesTest`, and `EveryTruthPropertyTest.norOnTurnsOrMemory`, which stops the replays every few steps.

**Cost.** An adjourned rule holds a copy of its window, and its window is sorted again in each turn.

**Children with events of their own** were each replayed with all of their parent's. A parent with many races is now [busy](../busy-parents.md), and its children are marked instead. `BusyParentsTest` counts the steps,
and takes the place of the known bug's test, which compared CPU times. `CostOfRacesTest.aRuleWithManyRacesHoldsUpNoOther` needs a dear rule, so it was given a hundred parents that are not busy. It has its first workload again, and the easier one is a second test.

Listing a racing parent's children, and storing what they have come to, is still one turn.
