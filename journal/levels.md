# Rolling upgrades

## The problem

Every upgrade so far stopped every node. Writers always used their newest format, an old leader dropped what it did not know from the map, and twins of two releases could disagree on a verdict.

## Decisions

| Question | Choice | Why |
|---|---|---|
| A version for each link and format, or one number? | One level for the cluster | Entries and snapshots pass through several nodes and their disks, so what two ends agree on is not enough |
| Where does it live? | In each `Change` | The lanes' markers already give a change one event time, and a shard already waits at a marker until it knows the change. No new protocol was needed |
| Who raises it? | An operator | Raising it by itself would end the way back just when the last node starts |
| May it be raised with a node down? | No | That node may be half way back to the old release |
| When does an old node stop? | At the first map in which the level is even pending, before it stores or votes on that map | It has read only the components that it knows |

## The test

There is no second level yet. `NextRelease` edits seven of today's files and compiles them, in about 3 s. A switch in the product for a pretended level was rejected: it would be code that only a test runs, and
both "releases" would understand both forms. Here the old nodes truly drop the new message, and stop at the new checkpoint.

Nothing in the language makes a developer ask for the level. `ReleasedShapesTest` catches a changed message or map. A changed byte format or meaning is caught only by review, or by running the real last release beside the new one.

## Level 4

A large piece of work was written while level 3 was unreleased, and then a32f0e7a was released without it. So every change to the main code was read against that commit.
What it had put at level 3 now waits for level 4. Five values had changed their meaning ([N7200](bugs/N7200-values-that-0.4.0-misreads.md)), and twins' digests differed ([N6956](bugs/N6956-twins-differ-during-the-upgrade.md)).

Each run below had three real nodes on four shared cores, and clients of 0.4.0. It rolled forward, back by kills, and forward again, and then finalized.

| Load | Result |
|---|---|
| Emitters, posts, log files, endings and lists: 1.4M events | Every verdict was right. It failed for bugs of 0.4.0's nodes (N6058, and an ending told before its violation), and twins logged that they differ |
| Windows and look-ups, with 107 changes of rules: 2.0M events, after the fix of the digests | Passed, and no twins differed |
| 2.6M idle instances with `--memory 512m`, and 169 MiB of tiles at level 3. It went back by plain restarts, finalized with no fault, and then killed every node | All 18,000 probes found their instance and its value |

The first two killed the leader as the command `upgrade finalize` started, and the level was still 3 afterwards. So the request may never have arrived. A fault inside `finalize` is tried by the simulator's seeds from 13000000000 on, but was not shown on real nodes.
