# N6652: lanes were moved to and from a full disk every second

State: fixed

**Found by** `bench --profile overload` on four nodes with small disks, which counted about ten moves a second. That run kept no logs.

**Cause.** A lane leaves a disk with under 1 GiB of its own accord. With 40,000 sources and a node lost, the two nodes that are left then have too many connections. For that, `BackupSpreader` moves backups at once, calm or not, and the only node with room for connections was the full one.
A model of the balancer makes 68 needless moves in 20 s this way, each of two handovers. That the run had this cause is likely, and not proved. With 10,000 sources, where no node has too many, a later run had 19 handovers in 200 s.

**Wrong guess.** That the controller wanted its old pair back. It takes the pair that a handover chose.

**Fix.** No backup is moved to a disk that its lane would leave.

**Test.** `FailoverReadinessTest.aLaneThatHasLeftAFullDiskIsNotSentBack` failed before.

**Left.** Two nodes still cannot hold 40,000 connections. Add a node, or disk.
