# N7305: the room for checkpoints grows in a burst, and costs verdicts that were near their share

State: open

**Found by** the first test of [N7301](N7301-a-backlog-deletes-verdicts.md), in the simulator.

**How it showed.** With 4 MiB to spare, 600 of 3,000 stored verdicts were deleted while a backlog of 24 MiB was checked. With twice the backlog, the shards' memory grew for some seconds, and the room that is kept for checkpoints with it, by 22 MiB.

**Cause.** That room follows the memory that shards have taken, and is charged to the verdicts' share. The loss is bounded by the node's memory, and no longer by its disk.

| Weighed | Why not |
|---|---|
| Do not charge verdicts for that room | With a large state, it and the verdicts would leave the lanes nothing, for good |
| Charge the least that it has been in some minutes | Not built, for want of time. A state that has really grown would push verdicts out that much later, which the floor of 96 MiB makes safe |

**Since then.** The memory in that first case was a pass's arrays, which [no longer count](N7950-a-passes-arrays-count-as-state.md). Instances that the burst makes still do.

**Test.** `SmallDisksTest.norDoInstancesThatSoonEnd` is expected to fail.
