# N2203: a short fault deleted most verdicts, for a disk that held none of them

State: fixed

**Found by** a tester, which is a model, with `finds/durability/low_spare_disk_deletes_stored_verdicts.py`. A restart of
15 s left 37,700 of 140,000.

**Cause.** The open segment moved to a node that was short of room, and `Trimming` charged that disk with the whole log.

**Fix.** Each of the two disks is charged for what it holds. A
node does not copy older segments beyond its share, since holding them would have them deleted everywhere.

**Test.** `VerdictLogTest.aShortDiskThatHoldsNoVerdictsCostsNone`. **Cost.** Older verdicts may stay on one disk until a
node with room is there. `status` shows that wait.

**What the first fix got wrong.** Another tester broke it twice. It let a disk ask only for what it held of the log's
start. So a short spare, which held only the end, filled up until every lane refused events
(`finds/stores/verdicts_fill_a_spare_disk.py`). Now a disk that holds more than its share has the log cut as far as it
takes. And a node that stopped copying for want of room was never replaced, so a drain hung
(`verdict_copy_waits_for_ever.py`). Now a node with twice the room takes the copy over. The tests are
`VerdictLogTest.aShortSpareIsNotFilledWithNewVerdicts` and `LogPlacementTest.aCopyIsBegunAgainOnANodeWithFarMoreRoom`.

Those two are N3601 and N3602.
