# H13: a backlog exhausted the agent's heap

State: partly fixed

**Found by** a model testing the clients on real processes: 17 exits with `OutOfMemoryError`, with 256 MB and 64 workers.

**Cause.** Every relay read a whole segment at once, and held it four times over.

**Fix.** Each reads only its share of a 32nd of the heap, and at least one line. A shared budget to wait for was not needed, and a relay that waited would have been silent.

**Test.** `ClientRelayTest.aBacklogIsReadInSharesOfWholeLines`. **Cost.** Smaller batches on a small heap.

**Left.** The row's other parts are in the engine, and are not touched here.
