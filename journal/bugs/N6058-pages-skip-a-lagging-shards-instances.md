# N6058: the pages of a list skip the instances of a shard that is behind

State: fixed

**Found by** a tester, which is a model, that paged through 3,000 instances while nodes were killed. One run of two was wrong, but kills were a wrong guess: once all was judged, 213 lists through six kills were right.

**How it showed.** With no fault, a list that was begun just after its events were accepted had 2,485, 2,484 and 2,895 of 3,000 instances, in three tries of eight. Lists that were begun 3 s later were whole.

**Cause,** by reading. `InstancePage` ends a list at the clock's time, but its shards have judged to different times. The cursor passes instances that the slower one has yet to make, and later pages have an `as_of` that covers them.

**Fix.** A list ends at its first page's `as_of`, which is now from the start of a copy's search. A later page from before that is a 503.

**Left.** A copy that has just restarted may give a first page with an old `as_of`, though its twin is further on.

**Test.** `InstanceListTest`.
