# N7300: after one kill, the survivors filled their disks with the lost node's lanes

State: fixed

**Found by** a tester (a model), on three nodes with disks of 1.5 and 6.6 GiB, whose lanes a stated delay had made large.

**How it showed.** On 0.4.0 both survivors came to 0 bytes, the controller could commit nothing, and the cluster never returned. With [N6251](N6251-copying-a-backlog-fills-the-disks.md) it returned. But the survivors stood at 145 MiB, and every lane refused events for as long as the node was down.

**Cause.** Copies could take the room of events. Nothing kept room for them beforehand. Spills, tiles and a returning node's fetches could still take the room of checkpoints, and anything the controller's.

**Fix.** [One budget for each disk](../one-budget-for-a-disk.md). In the same run the survivors keep 448 MiB, and no lane pushes back. Copies of lanes go to roomy nodes first. `status` says when a node has no room to fetch its copies.

**Test.** In `SmallDisksTest`: `copyingALostNodesLanesLeavesRoomForEvents`, `inputThatWaitsForASourceDoesNotFillTheDiskAndIsCheckedOnceThereIsRoom` and `aBacklogStopsWhileTheSurvivorsCouldStillCopyALostNodesShare`. Also `FileDiskTest.theEndOfTheDiskIsKeptForTheController`, and `DiskBudgetTest`.

**Cost.** A third of a backlog's room. On disks that are nearly full, part of a lane has one copy until it is trimmed.

**Left.** `can-stop` does not weigh whether the others have room. A stop then leaves a part with one copy, and fills nothing.
