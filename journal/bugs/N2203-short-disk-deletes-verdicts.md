# N2203: a short fault deleted most verdicts, for a disk that held none of them

State: fixed

**Found by** a tester, which is a model, with `finds/durability/low_spare_disk_deletes_stored_verdicts.py`. A restart of
15 s left 37,700 of 140,000.

**Cause.** The open segment moved to a node that was short of room, and `Trimming` charged that disk with the whole log.

**Fix.** Each of the two disks is charged for what it holds, and can ask for no more than it holds of the log's start. A
node does not copy older segments beyond its share, since holding them would have them deleted everywhere.

**Test.** `VerdictLogTest.aShortDiskThatHoldsNoVerdictsCostsNone`. **Cost.** Older verdicts may stay on one disk until a
node with room is there. `status` shows that wait.
