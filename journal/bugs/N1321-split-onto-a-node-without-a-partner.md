# N1321: the controller threw when a split chose a node that can pair with no other

State: fixed

**Found by** seeds 5181000249, 5181000286 and 5181000289 of the simulator, at `4f778539`: 3 of 700 with zones.

**Cause.** Twins must differ in both machine and zone. The plan took it that if any two nodes can pair, each has a partner. That holds for either demand alone, but not where nodes of one machine state different zones.
It placed the first twin on the cheapest node, and found none for the second.

**Fix.** The first twin goes only to a node that has a partner, while there is any pair.

Seed 6000050180 then showed the other half. A copy on such a node lost its twin, and no new one could be placed, so the shard kept one copy for good. A repair now replaces both.

**Test.** `RepairTest.aNodeThatCanPairWithNoOtherGetsNoHalfOfASplit`, the next one, and the seeds.
