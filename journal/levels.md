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
