# N9110: an old record that could not count was cut from its gap

State: fixed

**Found by** a tester, which is a model, while it matched a soak's missing verdicts to its gaps. It showed in two runs of two, with no fault.

**How it showed.** A topic gained a partition, which then got one batch: a capture from before the growth, which [is doubted](N9001-a-repeat-moves-to-an-added-partition.md), and a newer record with no key. The capture's hold was a violation that was never withdrawn. Without the newer record it was.

**Cause.** A node joins the stretches of a batch's unread records where they touch. The lane kept a stretch's start only if the stretch ended before the log's promise, and otherwise cut it to that promise. So an old record lost its gap to a timely neighbour.
A new partition's promise is about when it was found, which made a record old that was within the stated delay. Any late bad record beside a timely one, in any relayed feed, would do too.

**Fix.** The lane works out where the first record's own stretch ends, from the log's delay and error bound. If that is before the promise, it keeps the whole. No message changes, and a batch of timely records is cut as before.

| Not used | Why |
|---|---|
| Not joining across the promise | The node does not know the promise that the lane has granted |
| Sending the first record's stretch as well | A second old record would still be cut |

**Cost.** The time between the last old record and the promise is in the gap too.

**Test.** `GapEdgesTest.unreadRecordsReachBeforeThePromiseIfTheirFirstIsOld`, whose first case failed before. The tester's script passes now. No other tester has tried the fix.

**Left.** The failure is still a violation until that batch comes, and is then withdrawn, since a new partition cannot be waited for before it is found.
