# N8450: of two rules that filled the memory, the lighter could be suspended

State: fixed

**Found by** a model that read the fix of [N7802](N7802-two-rules-fill-the-memory.md).

**How it showed.** In the simulator, the controller had no leader from 55 to 80 s after the memory filled. It then suspended the rule with half as many instances, whose name came first.

**Cause.** By then each copy named both rules. The names travelled in sorted maps, and the controller took the first.

**Fix.** The names keep their order, which is the heaviest first. Where twins rank two rules differently, the range's first copy decides.

**Test.** `ShareOfMemoryTest.theHeaviestGoesFirstThoughTheControllerHearsOfItLate`, which failed without the fix.
