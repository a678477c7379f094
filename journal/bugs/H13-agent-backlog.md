# H13: memory grew with no refusal

State: fixed

## A backlog exhausted the agent's heap

**Found by** a model testing the clients on real processes: 17 exits with `OutOfMemoryError`, with 256 MB and 64 workers.

**Cause.** Every relay read a whole segment at once, and held it four times over.

**Fix.** Each reads only its share of a 32nd of the heap, and at least one line. A shared budget to wait for was not needed, and a relay that waited would have been silent.

**Test.** `ClientRelayTest.aBacklogIsReadInSharesOfWholeLines`. **Cost.** Smaller batches on a small heap.

## Moved children filled a node's heap, and large instances leaked

**Found by** a model testing scale on real processes. A node died at 1.5 million instances, with nothing refused.

**Causes.** Each parent's event that moved a child left a group on the heap, which was counted against the much larger budget for rows. The native memory
of an instance over 4 KiB was freed only by a collection, which a quiet heap never made.

**Fix.** A few children are stepped one by one, and "a few" rises with the heap that groups already take (`Kin.leastMovedRows`). The rows' part of the heap has a limit of its
own, a tenth of the memory, at which the cluster refuses events. Large pages are freed at once (`LargePage`).

**Tests.** In `MemoryUseTest`: `aParentThatMovesAFewChildrenAtATimeLeavesNothingOnTheHeapForThem`, `theObjectsOfPagesExhaustTheBudgetBeforeTheyFillTheHeap` and
`largeRowsThatHaveEndedGiveTheirMemoryBackWithNoCollection`. Both reproductions passed once.

**Cost.** Small families take a step for each child, and refusal can come sooner. Neither was measured.
