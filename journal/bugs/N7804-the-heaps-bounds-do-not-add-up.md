# N7804: the bounds on a node's queues add up to more than its heap

State: open

**Found by** reading. No node has been seen to die of it since [N2901](N2901-small-nodes-that-fall-behind.md) was fixed.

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

Nothing was built. Smaller fixed shares would refuse posts and make `crowded` gaps at loads that work today. One pool needs a least part for each queue, or a flood of one kind would starve the messages that end a backlog.

**Test.** None. `SmallNodesTest` has a backlog alone, and passes.
