# Seeds that meet the product's own limits

## The problem

`BEING_BEHIND_COSTS_ONLY_TIME` had never been seen to fail. Three bugs of 0.4.0 were of its kind, and by reading, the seeds from 15000000000 could meet none of them.

| Bug | What it needs | Why those seeds lack it |
|---|---|---|
| [N6500](bugs/N6500-new-map-blocks-the-sorting-room.md): checking stops for good | A window of over 4 MiB that waits for room while a new map comes | A whole run has a few MiB of input, and on one thread no two passes overlap |
| [N7300](bugs/N7300-a-lost-nodes-copies-stop-events.md) and [N6251](bugs/N6251-copying-a-backlog-fills-the-disks.md): survivors fill their disks | Lanes that are larger than the free space | Disks have 100 GiB, or are wholly full for seconds |
| [N7010](bugs/N7010-a-backlog-suspends-a-sound-rule.md): a sound rule is suspended | A million steps, while the copy is 5 s behind input that it already has | Input was held back before the copy had it, and the work then took no time |

## The choice

Seeds from 16000000000 to 16999999999 add a ballast to the four tenants. [The simulator's manual](../docs/contributing/simulator.md#a-backlog) describes it.

| Option that lost | Why |
|---|---|
| Shrink the product's limits in the simulator | They are constants, and a switch for each would be product code that no user runs |
| Have a fake disk report each byte as many | The product compares free space with its own count of bytes, so the fix would look broken too |
| Charge a turn's time to the whole actor | It was tried for the earlier seeds. The copy misses its heartbeats. So only the next turn of work is put off |
| Small disks that leave the usual 256 MiB for events | Filling those takes over 200 MiB of lanes on each node, all in the test's heap |

So the small disks are not the whole of N7300. They leave 72 to 80 MiB, and the check is that the survivors trim their lanes with no help.

## What they catch

`PlantedBugsTest.soDoesAStrainedOne` takes each fix out. The same seed must pass with the fix.

| Taken out | The invariant says |
|---|---|
| A claim leaves the queue | A copy "has input, and has judged none of it" |
| Copies of lanes leave room | "the survivors' disks still hold" 43 MB each, in the first run |
| A rule is behind only against the others | "a backlog suspended" the ballast's rule |

Their first 16 runs also found three new bugs: [N8406](bugs/N8406-a-spill-keeps-the-room-of-checkpoints.md), [N8407](bugs/N8407-a-burst-crowds-the-rules-of-other-types.md) and [N8408](bugs/N8408-a-replacement-cannot-fetch-its-tiles.md).

## Wrong guesses

- That bursts would help with all three. A burst is larger than a lane's window, so the inbox never held more than 12 s, and no rule was blamed. A third of the seeds now have none.
- That a burst is no fault. It is more than a small node's lane may hold unsynced, so posts were turned away, which is a lawful `delayed` gap.
- That a new copy which could not fetch its tiles was the scenario's fault. Nodes were given 64 MiB in place of 32 to keep out of tiles. It came again, and was N8408.
- That trimming alone makes enough maps. The dead claim was caught by only one seed in 25, so the operator now changes a setting every 3 s or so.
- That freed disks can be told by their size. A log's last file may keep a burst, so the check is now that each lane is trimmed past its end of 15 s before the kill. 5 s was too little: a copy keeps what may race with its next event.

## Cost

A strained seed takes 12 to 50 s of a core, where another takes about 3. Four at once have exhausted a heap of 4 GiB.
