# N5350: a crash left the last kept events on one disk, or on none

State: fixed

**Found by** a tester, which is a model. After power cuts and the loss of one node's disk, a backtest of the whole run skipped 18.7 s and exited with 3.
A run with only kills and one lost disk exited with 3 too. Plain kills had lost nothing.

**How it was traced.** Those records were gone. Both seeds were run again at 18d8358e, and the nodes' kept files were listed by offset. Neither run had a hole this time,
but both had entries that only one node kept, just before a failover. In one lane a node's file ended before entry 164, and its successor's began at 165.
A third scenario did have a hole, of 10.2 s. All nodes were killed at once, both copies' files of one lane ended before entry 313, and the next file began at 316.
One such entry on the disk that is lost is a hole too. A backtest then skips to the next file and 2 s more, so a hole of one entry can cover a whole outage.

**Cause.** There were three. Accepted events were never lost from the lanes, only from what is kept for backtests.

| When | What was not kept |
|---|---|
| A node is killed, or loses power | Up to 250 ms that its writer had gathered, and what was not synced |
| A backup is killed or cut off | The entries that it had synced, but not yet heard to be committed |
| Both copies crash just after the log has saved a head | The same 250 ms on both. A restart applies entries only from that head on, so no disk had to fail |

The simulator excused a hole after any fault of a disk, so it could not see the first two.

**Fix.** A node keeps whatever it has synced in its log. A head is saved only once the writer has synced the entries before it, so all that a crash can lose lies after the head.
When the segment is sealed, `TailKeeper` copies those entries from the node's own log into a tail file, and only then may the log delete them.

A node that was away for long cannot know where the segment ended, so a tail file may end with entries that were never committed.
A backtest reads one only where no other file has the next entry, and only if it arrives at the very time with which the next file starts.

| Not used | Why |
|---|---|
| Sync the kept file before an entry is acknowledged | A second sync on the path of every event, and the file would hold uncommitted entries |
| The survivor sends its last file to its new partner | Up to 256 MB at each failover, and no help if the survivor's disk is the one that is lost meanwhile |
| The new pair reads back from the log | The log may be trimmed by then, and nothing says how far back to read |
| Compare all nodes' files, and repair | It would also replace a lost disk's copies. But no name says where a file ends, and the lost 250 ms may be on no node |

**Test.** `KeptEventsTest.aNodeThatHasLostPowerStillKeepsAllThatItAccepted` and `nothingIsMissingAfterAllNodesHaveLostPowerJustAfterAHeadWasSaved` failed before.
`BACKTEST_AGREES` now allows no hole when one node's disk is old, empty, damaged or gone.

**Cost.** One more small sync for each saved head. After a failover a node may read and write up to 128 entries again, in the background.

**Left.** A copy that is lost with its disk is made again since [N8610](N8610-a-lost-copy-of-kept-events-is-never-made-again.md). Tail files are written only at level 3.
