# No work beside a node of 0.2.0

## The problem

Level 1 had a second way for each thing that a node of 0.2.0 cannot read: large entries, leases of tokens, slow uploads,
a bridge's added types, records' IDs and more. No test ran this release beside 0.2.0, and the changes for 0.4.0 were
checked only beside 0.3.0. Nothing stopped an operator from rolling straight from 0.2.0, either.

The folders of 0.2.0 must still open. So the second ways could go only if such a roll is stopped.

| Option | Why it lost or won |
|---|---|
| Support no level below 2 | It is one line, but the folders of four releases would open only through 0.3.0 |
| Another version in the nodes' hello | 0.2.0 and 0.3.0 share theirs. A version that follows the level would cut off a node with an old disk |
| Ask the other nodes over HTTP at the start | The level is not known until the node has started, so every start would pay |
| Exit if the map lists a node of 0.2.0 | After all nodes were stopped, the map lists those that have not reported yet |
| **Run nothing by a map that lists a node of 0.2.0 as up** | Won. After a full stop it ends when the last node has reported or is down. In a roll it lasts until the last node is upgraded, and the log says why |

The node still votes, since the controller's messages are those that every release must read.

## What stays

Whatever decides a verdict by the level at an event's time stays: about 60 places in the engine and the linker.
A folder of 0.2.0 holds logs of level 1, and a replay must give their IDs the meanings that they had.
So do the readers of old formats, and twins' digests by periods, which start at level 2.

`TooOldNodesTest` guards the wait, and `OldDataFoldersTest` the start after a full stop.
