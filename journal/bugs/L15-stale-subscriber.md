# L15: a node that woke from a long pause crashed healthy nodes

State: fixed

**Found by** a model that reviewed the cluster's code, and reproduced it in the simulator in 9 of 24 timings.

**How it showed.** After a pause of 25 s a node's copies had been rebuilt elsewhere, and the lanes trimmed past them. When it woke, lanes'
primaries stopped with "the log names a source that it never opened".

**Cause.** The woken copies still asked for their old offsets. A log is deleted in whole chunks, so those entries could be read, but the lane
forgets closed sources at the exact trim offset.

**Fix.** A feed serves no subscriber that is below the trim offset. The check is where every path picks whom to serve, so it also covers a trim
that comes while a read is under way, a healed partition, and a copy that has just been removed. Such a copy learns from the map that it is
too old, as before.

**Test.** `StaleSubscriberTest` in the simulator, and `SubscribersTest.aSubscriberBelowTheTrimOffsetIsNotServed`.

**Cost.** None.
