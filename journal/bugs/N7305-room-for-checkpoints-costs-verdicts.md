# N7305: the room for checkpoints grows in a burst, and costs verdicts that were near their share

State: fixed

**Found by** the first test of [N7301](N7301-a-backlog-deletes-verdicts.md), in the simulator.

**How it showed.** With 4 MiB to spare, 600 of 3,000 stored verdicts were deleted while a backlog of 24 MiB was checked. With twice the backlog, the shards' memory grew for some seconds, and the room that is kept for checkpoints with it, by 22 MiB.

**Cause.** That room follows the memory that shards have taken, and is charged to the verdicts' share. The loss is bounded by the node's memory, and no longer by its disk.

The memory in that first case was a pass's arrays, which [no longer count](N7950-a-passes-arrays-count-as-state.md). Instances that a burst makes do, and so do their checkpoints and tiles.

**Fix.** `DiskBudget` adds up all that states take: that room, checkpoints and tiles. Verdicts are charged only for the least that this has been in the last hour. That covers a backlog of ten minutes, its catch-up, and instances that soon end.
They still make way at once if less than 416 MiB would be left, lanes apart. So neither new verdicts nor events wait for that hour.

| Weighed | Why not |
|---|---|
| Do not charge verdicts for that room | With a large state, it and the verdicts would leave the lanes nothing, for good |
| Count the growth as passing, as lanes are | Checking does not free it. Events could be refused for the whole hour |
| Let the verdict log remember its largest share | It would forget that in a failover, and would not make way for another program's files either |

**Tests.** `SmallDisksTest.norDoInstancesThatSoonEnd`, which was expected to fail, and two cases of `DiskBudgetTest`.

**Cost.** For an hour after a state has grown, or a node has started, a backlog has less room, by half of that growth. A backup's `Passing` message has one more number.
