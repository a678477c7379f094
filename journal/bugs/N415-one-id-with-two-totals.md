# N415: one violation was reported with two totals

State: fixed

**Found by** the simulator, in one of 10,000 seeds. It has not been tried on real processes.

**How it showed.** Two copies gave one ID to a violation of a rule that counts. Its message was `total 171` in one, and `total 1555` in the other, whose evidence had an event from after the failing step.
It was worse than a wrong message: that copy had applied two seconds of events twice, and could have raised or lost any violation.

**Cause.** A new copy fetches its state a page at a time, and asks again after half a second. Its donor's first page was held up by a partition. The donor restarted, was asked for page 0 again, and began another snapshot
under the same transfer. The new copy took the first page of the old snapshot, which has the cuts, and the other pages from the new one. Chunks are numbered and checksummed, but nothing said which snapshot they were of.

**How it was traced.** I first suspected the scout, and then the copying of pages under a snapshot. Printing the key's row beside the rule's cut at each snapshot and restore showed a restore with the cut 4.96 s and a row of 6.20 s, which no snapshot had.

**Fix.** Each page names its snapshot, and a transfer whose pages differ starts again.

**Test.** `SlowTransferTest.theFirstPageOfOneSnapshotIsNotJoinedToTheRestOfAnother`, in which 20 events counted as 32. Seed 97007390 has since had another history. **Cost.** 8 bytes a page.
