# N43: after `vouch --restored`, a shard with both twins on those two nodes never runs

State: open

**Found by** a model that tried to break the [fix of V28](V28-held-back-and-restored-vouch.md) on real processes.

**How it showed.** One node was lost, and another restored from a snapshot of 25 s before. After the vouch a quarter of the new posts were never judged, and then a lane pushed back for good. A shard with its
other twin on a third node ran, but its twins differed, which `status` calls a bug.

**Cause.** The lanes had been trimmed past the restored checkpoint, so both copies of that state were gone. The vouch reaches only the logs. In the other shard, one twin had applied entries that the log then lost.

**What was done.** Only the telling: `status` says that no running node has the state, and the docs no longer say that the option costs nothing.

**Why it is open.** Starting the copy empty, or from its old checkpoint, at the trim offset was thought through and not built. The gap can be logged only at the lane's end, so the copy would first judge every event
since the trim on a wrong state, and publish false violations. It needs a gap that one range starts with, as a new rule has its past, and that twins, splits and merges all keep.

**Test.** `VouchesTest.shardsGoOnFromACopyThatIsOlderThanTheLastTrim`, marked as expected to fail.
