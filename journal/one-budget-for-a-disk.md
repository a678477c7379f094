# One budget for a disk

## The problem

Seven kinds of writer shared a disk, and each had a threshold of its own, or none. A tester (a model) showed two results on real processes: [N7300](bugs/N7300-a-lost-nodes-copies-stop-events.md) and [N7301](bugs/N7301-a-backlog-deletes-verdicts.md).

| Writer | Stopped at, before | Now, after the room for checkpoints |
|---|---|---|
| A backlog | 2 GiB | 2 GiB, and half of what lanes and spills hold |
| Copies of a lost node's lanes | 128 MiB, which is after events | 1 GiB, or 256 MiB and what the lanes hold if that is less |
| Tiles | 1 GiB, with no regard to checkpoints | 512 MiB. Those of [a lost copy's replacement](bugs/N8408-a-replacement-cannot-fetch-its-tiles.md) go on while a trim would leave 320 MiB |
| Events | 256 MiB | The same |
| Spills, and a returning node's own copies | Never | 128 MiB. A spill of under a quarter of the free space goes on |
| Verdicts | Half of what was free | Half of what is free or passing, and never the last 96 MiB |
| All but the controller | A full disk | 32 MiB of the file system |

`services.DiskRoom` has the whole order. It needs two numbers: what is free, and what is *passing*, which is all that lanes and spills hold. A backup tells its primary the second, and every node tells the controller.

## Options

| Option | Outcome |
|---|---|
| Stop a backlog at the room that verdicts want | Not built. A verdict log that has grown to its share, as on any busy cluster that is weeks old, would leave no backlog at all, with half of the disk free |
| **Do not charge verdicts for what is passing** | Chosen. Their share is then the same in a burst as before it |
| The same with no floor | Not built. A storm in a backlog would wait for room, shards for the verdict log, and lanes for the shards |
| Fold both numbers into the one that backups already send | Failed on paper. No one number gives both the share and the moment at which new verdicts must wait |
| Reserve for a lost node by the cluster's true layout | Not built. With three equal disks, each pair of survivors must hold all the lanes, and a half on each disk is exactly enough however uneven the lanes are. With more nodes, copies go to the roomiest, and stop if they must |
| A file of ballast for the controller | Not built. Writers that were waiting would take the room before the controller did |
| A hard floor for spills | Dropped before it ran. A state that grows can take the room to 0 with gigabytes free, and a shard that cannot sort one block never frees anything |

Copies used to outrank events. They no longer do: a refused event is soon lost for certain, and a segment with one copy only if a second disk dies before it is trimmed.

## Wrong guesses

- That passing bytes could be counted as they are. After a trim they fall at once, and free space rises up to seconds later, so the share would dip by the whole backlog. The budget keeps the peak of the last 10 s. This was reasoned, and is in `DiskBudgetTest`.
- That a test which still lost verdicts had too small a margin. With twice the events it lost as many: the shards' memory had grown by 22 MiB for some seconds, and with it the room for checkpoints.

## A copy that fits nowhere

The order above says who stops first. It cannot help when a state that stays is too large for its disk, as in [N8463](bugs/N8463-a-replacement-fills-a-small-disk.md). None of the other options was built.

| Option | Outcome |
|---|---|
| **The controller adds up what the copy needs** | Chosen. It said 2,965 MiB for a state that had stalled a disk of 2,500 MiB, and had fitted one of 4,000 |
| Compare with the free space alone | On a cluster that is weeks old, verdicts and kept events fill much of a disk, and would yield. Sound repairs would be refused |
| The new copy refuses, and its node is shunned | It knows its disk best. But shunning moves all of a node's work, onto disks that are as full, and the empty copy pins the log |
| Try, and give the copy up once events stop | It needs no estimate, but stops intake at each try |
| Trim behind the one checkpoint that is left | Intake would go on for good. But a node that is only down and one destroyed disk would then lose accepted events |

A wrong refusal is as bad as a wrong try, only later. So a copy is refused only if it would leave no pair of disks for the lanes.

## Cost

A backlog gets two thirds of the room that it had. Lanes that a stated delay keeps large can no longer push verdicts below half of a disk, so they push back instead. A disk that could not take its part of a lost node's lanes is low, which stops balancing.

## Left

- A state that stays larger for an hour costs verdicts that were near their share. One that [grows for less](bugs/N7305-room-for-checkpoints-costs-verdicts.md) does not.
- Kept events still give way to a backlog, as the manual says.
- A rebuilt copy whose waiting input fits on no disk stands still until there is room, and `status` names its node. Before, it filled the disk.
