# N8150: on a small node every full pass dropped its arrays, and the collector kept it behind

State: fixed

**Found by** a model, in [`pile-up-tenth` at full size](../a-tenth.md#the-heap).

**How it showed.** Nodes with 1,300 MiB fell 45 s behind on six cores of eight. One had 94 full collections, and up to 342 MB live in a heap of 392. No verdict was wrong.

**Cause.** A sieved pass was sized by its events, and charged for its matches. With more than two matches an event, each full pass borrowed memory, and so gave its arrays up afterwards. Growing them again was 65% of all allocation, in arrays that took whole regions.

**Fix.** A pass is sized by the matches that the last one had for each event.

**Test.** `HeapOfPassesTest.aBacklogOfEventsWithManyMatchesKeepsTheSievesArrays`.
