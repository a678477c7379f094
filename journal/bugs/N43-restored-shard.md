# N43: after `vouch --restored`, a shard with both twins on those two nodes never ran

State: fixed

**Found by** a model that tried to break the [fix of V28](V28-held-back-and-restored-vouch.md) on real processes.

**How it showed.** One node was lost, and another restored from a snapshot of 25 s before. After the vouch a quarter of the new posts were never judged, and then a lane pushed back for good. A shard with its
other twin on a third node ran, but its twins differed, which `status` calls a bug.

**Causes.** The vouch reached only the logs. The last two rows were found by reading, and then shown in the simulator.

| Cause | Fix |
|---|---|
| The lanes had been trimmed past the restored checkpoint, so no copy had a state | The vouch marks that node's copies in the map. Once every running copy of a position has said that it has nothing, a marked one starts empty at the trim offsets. It has a `forgotten` gap from time 0 until then, and the gaps that each lane says are still open (`EmptyStart`) |
| Twins had applied different parts of what the log lost | A digest says whether its state is in doubt from such a loss. If two such digests differ, the twin that knows less takes the other's state |
| A restored lane uses offsets again, and its gap is in the first. A copy that was further on skipped it, and got a second gap only after the outage's deadlines had failed: **false violations** | Each delivery says where the log last went on from a restored disk, and each state what it has allowed for. At news, the copy makes its own gap from its cuts until now (`Restores`) |
| The lane accepted events at offsets that every copy had passed | It admits nothing until every position has a subscriber and those offsets are filled |

A merge took the last part's presumption of doubt, on the belief that all parts have the same gaps. That was untrue of `crowded` gaps already. It now takes the most doubt.

**Designs that were dropped.** Starting every rule anew, as a change of rules does, needs no change to the engine, but forgets the instances of all the healthy shards. A `past` gap is one rule version's, in every shard.
A logged gap lies at the lane's end, after the events that the empty copy must judge first. The new gap is treated as a past is, but is placed at time 0, so a dismissal of all gaps goes by its end.

**Tests.** `VouchesTest.shardsGoOnFromACopyThatIsOlderThanTheLastTrim`, `RestoredNodeTest`, `ForgottenStateTest` and `LaneTest.noEventIsTakenAtAnOffsetThatShardsHavePassed`. Each part of the fix was taken out
in turn, and one of them failed. The first drafts of four tests passed without their part, and were replaced. The first script passes, with snapshots of 25 s and of 5 s.
A throwaway test passed on 200 seeds, with 3 to 5 nodes, parents, a move under way, a paused third node and the lost node's return.

**Cost.** A flag for each copy in the map, a number for each lane in a checkpoint's header, and a reason for gaps. After such a vouch there are two or three `vanished` gaps in place of one, even if the disk was not old,
and one twin of each shard fetches a state. While a `vanished` or `forgotten` gap counts, twins that differ for another reason are not reported.

**The second design.** One hole stayed: a copy that had read further than every running one, and was away during the vouch, skipped new entries, and so perhaps a notice that a source had fallen silent. A first attempt to show it with paused nodes failed.
Dropping only deliveries and subscriptions showed it at once, as false violations (`AwayDuringVouchTest`). It, [N182](N182-restored-vouch-withdraws-true-violations.md), [N183](N183-returning-node-spreads-doubt.md) and [N180](N180-restored-verdict-log-reuses-cursors.md) all came from using offsets twice.

So a restored log now goes on 10^12 offsets further, and its chain holds a segment without holders for the range between (`Loss`). The feed carries a copy over that range in one delivery, and the copy makes a gap from its cuts until the time of the loss.
Its offset alone says whether it has done so. That replaces the last two rows of the table, `Restores`, the numbers in checkpoints and the verdict log's `Cursors`. `Rollback` remains for a plain vouch for an old disk.

Reading for this found three more, which are mended. The first two have tests in `RestoredNodeTest`, which failed before.

- The restored lane had a source as silent, but shards had read the lost end of that gap. If it was silent again, its deadlines were false violations. The first new entry gives each silent source a new gap.
- The lane gave a forgotten emitter's number to a new one, and a running node kept the old name for it. A definition now replaces the one before.
- A dismissal of all gaps from before the loss covered the gap of a copy that was behind it, and types that were first used in the lost end had no past. Neither has a test.

A throwaway test ran 200 seeds with 3 to 5 nodes under load, with restarts after the snapshot, and with and without the lost node's return. It checked for false, withdrawn and missing violations, a readable verdict log and twins that agree.

**Left.** Only what no design can know: verdicts and sources that only the lost disk knew.
