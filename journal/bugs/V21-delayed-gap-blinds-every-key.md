# V21: a node's restart under posts without times blinded rules for every key

State: fixed

**Found by** a model, in a review of what the docs admit, and reproduced in the simulator and on real processes.

**How it showed.** Every post was accepted, yet two minutes later a new key's violation was a suspect, and would be for 30 days.

**Cause.** A `delayed` gap had unknown keys, although it holds only events that were posted.

**Fix.** The lane logs hashes of the keys that are posted while it waits for retries. When the wait is over, it tells them in a `Narrowed` notice. A violation that only such gaps hold back is reported if none of its binding's
keys is among them, since an event of its slice would have one. The worlds that rules reason with are unchanged, so this is a dismissal for other keys.

**What failed.** Counting only the keys from inside the wait gave 5 false violations in `SlowAnswersTest`. A slow answer is noticed after the next post is stamped, and the gap reaches back over that. The keys now reach back to the frontier too.

Logging each delayed event as a late one as well was dropped on paper: an event that only reads would still fail for certain, and every key would report `inconclusive`.

**Three more causes.**

| Cause | Now |
|---|---|
| A rule kept 16,384 keys and then forgot them all. Each gap of one wait counted them again, so a few thousand were enough | The keys are a Bloom filter of up to 128 KiB, which all the gaps of a wait share. To fit it is halved, never forgotten |
| A replaced text gained nothing, as it may read as a key what posts have as a text | It gains if its events are still declared alike |
| A delay joins all that came before it in a suspect's cause. So new keys seemed to hang on a mass loss that had timed out, and were sampled: 29 of 30 true violations had no verdict | Sampling looks back only as far as an instance can have lived before the row opened |

**Tests.** `DelayedPostsTest`, `GapScenariosTest`, and `MassLossTest.soAreThoseOfKeysThatOnlyALaterDelayCanHaveTouched`.

**Cost.** The lane hashes the keys of every post without times, and logs 4 bytes for each new one during a wait. A rule keeps up to 256 KiB more in each shard. There is a new kind of notice, which checkpoints hold.

**A filter that grows.** At 128 KiB it wrongly had one key in 70 at 100,000 keys, and most at a million. It now grows with its keys to 2 MiB, and wrongly has under one key in 500 at 100,000, and under one in 100 at a million (`DelaysTest`).
Every copy of a shard gets it, and saves it once for each rule. So the lane keeps it within 4 MiB for all the rules that use posted types, and 32 MiB for all copies, but never under 128 KiB. A rule keeps one such filter, and halves the others as before.
That costs a lane's head 2 MiB during a wait with over 32,768 keys.

| Weighed | Why not |
|---|---|
| A rule joins its large filters into one | Built and undone. One huge wait would spoil every later one, also for a rule that has long forgotten it |
| Each shard notes the bindings of the events that it gets in the gap | Exact, but the engine cannot tell posts from emitters' events. It would keep an entry for every event of those types, just when the cluster is behind. Posts that were turned away never reach it |
| Exact keys on a shard's disk | The engine judges a failure without I/O. Not built |

**What that left.** This moves the limit and does not remove it. With many rules or shards, or at a second such fault while the first still bears on a rule, it is still about 100,000 keys. Failures of keys that the filter mistakes stay suspects, which is the safe side.
`GapScenariosTest.aDelayedGapWithAMillionKeysLeavesEveryOtherKeyExact` demands that none of 100 is mistaken, and is still expected to fail. The smaller cases pin their counts. `status` still lists the gap, which does still bear on the posted keys.

Two delays with different keys need different verdicts for some key, so n keys take n bits at the least, and n has no limit. A reviewing model did not accept that as a limit, since the product can keep state on disk.

## The end of it

The filters are deleted, with their tests. They released failures that a retry which no lane had seen could have averted ([W9](W9-prompt-retry-is-blamed.md), [W10](W10-post-beside-a-cut-off-node.md)).
A `delayed` gap [has no keys](../post-leases.md) again. So the doubt that this file began with is back, as a stated limit of posts without promises.
