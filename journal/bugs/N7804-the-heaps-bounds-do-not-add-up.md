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

**An attempt to show it.** Three nodes of 512 MiB had the load of `SmallNodesTest`. For 90 s one of them also got 24 streams of posts of 800 KB, 16 uploads that never ended, and lists of open violations, while another was paused every few seconds.
It refused 13,169 of 15,312 posts with a 429, and no node stopped. Checking was at most 5 s behind, so the backlog's queues were not full.

| Weighed since | Catch |
|---|---|
| One counted pool for all that outsiders fill | It brings the sum to about 75, and rows, connections and the verdict log's indexes are outside even that |
| Shrink every bound as the heap fills, by what is left after a collection | That counts garbage which has grown old, as a backlog's batches do. So being behind would refuse posts and drop messages with room to spare |

A budget that holds must have the backlog's own queues report what they use, and not only what they may.

**Test.** `HeapBoundsTest` adds up some of the bounds, and is expected to fail. `SmallNodesTest` has a backlog alone, and passes.
