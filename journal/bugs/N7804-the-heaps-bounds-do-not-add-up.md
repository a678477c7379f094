# N7804: the bounds on a node's queues add up to more than its heap

State: partly fixed

**Found by** reading. Since [N2901](N2901-small-nodes-that-fall-behind.md) was fixed, one node of an ordinary size has run out of heap, [perhaps of this](N9112-a-small-node-ran-out-of-heap-in-a-turnover.md).

**Cause.** Each queue has a bound of its own. In 64ths of the heap:

| Queues | Bound |
|---|---|
| Those of shards, lanes and feeds, in `HeapShare` | 42 |
| HTTP requests | 16 |
| Messages to other nodes that are queued, kept or half read | 28 |
| Emitters' frames, first bytes, and refused emitters | 10 |
| Actors' mailboxes | 8 |
| The list of open violations | 8 |

That is 112. A backlog fills only the first, so it takes floods of several kinds at once.

Smaller fixed shares would refuse posts and make `crowded` gaps at loads that work today. One pool needs a least part for each queue, or a flood of one kind would starve the messages that end a backlog.

**An attempt to show it.** Three nodes of 512 MiB had the load of `SmallNodesTest`. For 90 s one of them also got 24 streams of posts of 800 KB, 16 uploads that never ended, and lists of open violations, while another was paused every few seconds.
It refused 13,169 of 15,312 posts with a 429, and no node stopped. Checking was at most 5 s behind, so the backlog's queues were not full.

**Shown since.** With a deep backlog, slow clients and a heap of 160 MiB in place of 192, a node ran out of heap.

**Fix.** While a full collection leaves over 85% of the heap in use, the bounds on what clients and other nodes can make a node hold shrink to a quarter. That node then lived. [One budget for the heap](../one-budget-for-the-heap.md) has the runs and the options.
The refusals are those that these queues always had, so nothing that was accepted is lost.

**Left.** The bounds still do not add up, and the gauge acts only after a full collection. A heap that fills its last 15% between two of those still stops the node.

**Tests.** `HeapGaugeTest` runs out of heap without the fix. `HeapBoundsTest` adds up some of the bounds, and is expected to fail. `SmallNodesTest` has a backlog alone, and passes.
