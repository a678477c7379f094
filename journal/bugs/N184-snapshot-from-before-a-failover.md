# N184: `vouch --restored` reported success, but mended nothing if the snapshot was from before a log's last failover

State: fixed

**Found by** a model that tested restores on real processes.

**How it showed.** The nodes were restarted in turn after the snapshot. After the vouch a lane and the verdict log stayed dead, and nothing was judged. `status` said that they had lost their newest entries. The lost node's return mended it.

**Causes.** The restored node has no files of the open segment, so it had no head to go on from. Behind that lay a second, which a new test showed: its copy of the segment that was open at the snapshot is only a beginning,
and every reader of the verdict log hung at the missing rest.

**Fix.** A log's chain can now say that a range of offsets is lost (`Loss`), which is also the fix of [N43](N43-restored-shard.md).

| What the disk lacks | What happens |
|---|---|
| A lane's head | The lane starts with an empty state, and all its entries count as lost. It waits once for newcomers, as it knows no voter's process |
| The verdict log's head | The head is made again by reading all that is left of the log |
| The rest of a sealed segment | The auditor gives it up once every other holder has said that it lacks it too, or was missing at the vouch and is still down. Readers of verdicts step over it. A lane is trimmed past it, so that a shard behind it takes a twin's state or starts again |

The word counts only for the first audit of a segment that an earlier process held, so a bit that flips later gives nothing up. At first it also excused a holder that went down after the vouch, which a model found by reading. No test covers that. It also ends the wait when both holders run and neither has a head.

**Dropped.** Going back to an older segment's head, as this file first proposed. Lanes drop such segments within minutes, and for verdicts it would discard later segments that healthy nodes still hold.

**Tests.** `RestoredVerdictLogTest.checkingGoesOnFromASnapshotOfBeforeTheLastFailover` and `everyVerdictThatADiskStillHasIsListedPastTheLostOnes`, which both failed before. The first script passes.

**Cost.** Without a head, the verdict log stores nothing until it has been read, and its verdicts' ages start again. A destination whose progress was lost gets the stored verdicts again. Entries of a lane's sealed segments that a shard had not read
become part of its gap even if another node has them, which needs a failover in the minutes before the loss. That shard's lost copies had judged them, unless they were that far behind.

**Left.** Only what no design can know: sources, keys of posts and late events that only the lost entries named.
