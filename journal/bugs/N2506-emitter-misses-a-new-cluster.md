# N2506: an emitter did not notice a restored cluster, and a later failover withdrew every violation

State: fixed

**Found by** a tester, which is a model, with `finds/operations/emitter_misses_new_cluster.py`. The source was listed
twice after the failover, and one copy made a gap from 1970 that withdrew 84 true violations.

**Cause.** Neither the hello nor the welcome names the cluster, so an emitter reconnected to the new cluster's lane of
the same number. It learned the new ID only much later, and then picked another lane.

**Fix.** After a failed attempt, a welcome makes the emitter ask which cluster this is. Any node that names another
cluster makes it ask a seed. A spool that moves to a new cluster keeps its lane's number if that exists, since the lane
may know it already. Putting the ID into the hello would have needed a new protocol, and helped no node of 0.2.0.

**Test.** `DirectoryTest.aNewClusterIsNoticedThoughItsLaneIsAtTheOnlySeed`. **Cost.** One more query after a
reconnection.
