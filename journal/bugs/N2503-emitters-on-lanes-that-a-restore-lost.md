# N2503: after a restore, emitters on newer lanes were never heard

State: fixed

**Found by** a tester, which is a model, with `finds/operations/restored_cluster_never_hears_emitters.py`. 16 of 40
sources waited for ever for lanes that the copy lacked. 930 false violations stood after a minute, and `status` had no
warning.

**Cause.** A spool is bound to a cluster and a lane, and picked again only for another cluster.

**Fix.** A source leaves a lane once most of the cluster's nodes have sent a directory without it. Lanes are never
removed, so only a restore loses one. The tester's patch left after some seconds without the lane. That was not taken:
one node that is cut off with an old map would then make a source send its events to two lanes.

**Test.** `RestoredFoldersTest.sourcesOfLanesThatTheCopyLacksAreHeardAgain`. **Cost.** Emitters of earlier releases must
be restarted after such a restore.
