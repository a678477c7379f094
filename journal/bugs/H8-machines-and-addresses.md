# H8: a drain to one machine, a reboot and two new addresses each stopped a cluster

State: fixed

**Found by** a model that reviewed the cluster's code, and one that followed the runbooks on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| Draining the last node of a second machine never ended | The controller counted the machines that stay, and the logs counted all | `LogPlacement` counts those that stay, for both |
| After a reboot of a one-host cluster, a node that stayed away passed for a second machine | Machines were renamed only on a new boot ID, which recovery had already written for the voters | They are renamed whenever the name differs |
| With two new addresses the cluster never started | `--join` was ignored, and each new map overwrote what hellos had taught | Nodes [call their `--join` addresses](L2-parted-maps.md), and a map's address counts only when it changes |

**Tests.** `OneMachineLeftTest`, `MachineNamesTest.thatHoldsAlsoIfOnlyTheVotersComeBack`, and `PeersTest.aNodeCalledByItsAddressAlone…`. The first reproduction
of the addresses passes.

**Cost.** None.
