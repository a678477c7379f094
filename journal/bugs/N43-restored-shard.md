# N43: after `vouch --restored`, a shard with both twins on those two nodes never ran

State: partly fixed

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

**Left.** By reading: a copy that had read further than every running one, and is away during the vouch, skips some new entries. Its own gap covers their events, but not a notice among them that
a source has fallen silent, so a false violation is possible. No test shows it. A model tried in the simulator, with 5 and 7 nodes: it paused the other nodes for the lane's last 4 s, killed the source, and kept
one node away for 8 to 60 s of the vouch. No run had a violation. It did not check that the copy skipped the notice, so that proves nothing. When the node that was away held the verdict log together with the lost
one, no verdict came in two minutes after its return; that was not explained. Verdicts that only the lost disk stored are gone.
