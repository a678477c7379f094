# S3: "twins differ" when nothing was wrong

State: fixed

**Found by** models, with the simulator's seeds and in a review of the engine.

**How it showed.** After a split during a gap, a twin that had taken over its state at another time had another digest.

**Cause.** Two things in the digest of doubt depended on how the shard had been cut. A split inside a key copies its held-back violations to both sides, though each would have been made on one.
And a mark for part of a binding is made only while the shard has other marks.

**Fix.** Both stay out of the digest.

**Tests.** `HeldBackAfterSplitTest`, `DoubtDigestTest.whetherATwinWasSplitDoesNot`.

**Cost.** Twins no longer compare those two.
