# V21: a node's restart under posts without times blinded rules for every key

State: partly fixed

**Found by** a model, in a review of what the docs admit, and reproduced in the simulator and on real processes.

**How it showed.** Every post was accepted, yet two minutes later a new key's violation was a suspect, and would be for 30 days.

**Cause.** A `delayed` gap had unknown keys, although it holds only events that were posted.

**Fix.** The lane logs hashes of the keys that are posted while it waits for retries. When the wait is over, it tells them in a `Narrowed` notice. A violation that only such gaps hold back is reported if none of its binding's
keys is among them, since an event of its slice would have one. The worlds that rules reason with are unchanged, so this is a dismissal for other keys.

**What failed.** Counting only the keys from inside the wait gave 5 false violations in `SlowAnswersTest`. A slow answer is noticed after the next post is stamped, and the gap reaches back over that. The keys now reach back to the frontier too.

Logging each delayed event as a late one as well was dropped on paper: an event that only reads would still fail for certain, and every key would report `inconclusive`.

**Tests.** `DelayedPostsTest`, `GapScenariosTest`.

**Cost.** The lane hashes the keys of every post without times. A rule keeps up to 64 KiB more in each shard. There is a new kind of notice, which checkpoints hold.

**Left.** A rule keeps 16,384 keys in all, so a client that posts over about 1,000 keys a second gains nothing. `GapScenariosTest` has that case, marked as open. Replaced texts gain nothing either, and `status` still calls the rule blind.
That suspects of new keys were sampled after a mass loss was seen once, and was not looked into.
