# One budget for the heap

## The problem

Each queue of a node has a bound of its own, and [those add up to nearly twice the heap](bugs/N7804-the-heaps-bounds-do-not-add-up.md). Smaller bounds would refuse loads that work today.

## What a heap holds

Three nodes of 512 MiB, each with a heap of 192 MiB, were offered `bench --profile pile-up` at 400,000 events/s on four busy cores, and one was paused every 8 s. Checking fell a minute behind.
With *slow clients*, one node also had 16 streams of posts of 800 KB, 16 uploads that never ended, and 16 emitters that sent half a frame. Each row is one run, in MiB.

| | After any collection: median | 90% | Most | The most after the last 12 full ones |
|---|---|---|---|---|
| The backlog alone, three nodes | 153 to 162 | 175 to 181 | 189 to 191 | 140 to 153 |
| With slow clients | 163 | 178 | 189 | 158 |
| And 5,000 sources in place of 1,000 | 167 | 178 | 189 | 155 |

So a backlog alone fills up to 80% of a small heap, and after a small collection the heap often seems full with a third of it garbage.

## Options

| Option | Outcome |
|---|---|
| Shrink the bounds by what any collection leaves | The first row refutes it: it would refuse posts throughout a backlog that works |
| Count everything in one pool | Not built. Rows' objects, connections, passes and indexes would all have to report, and queues to other nodes share their arrays with the logs' tails, so the count would be both short and double |
| Keep a soft reference as ballast, and shed when it is cleared | Not built. It is exact, but takes its own room from a heap that has none to give |
| **Shrink the bounds by what a full collection leaves** | Chosen. That figure is exact, and the collector makes one before it gives up. In these backlogs they came seconds apart |

`HeapGauge` hears of each full collection. If over 85% is still in use, then for 10 s the bounds on HTTP requests, half-read frames, unread replies, queues to other nodes and mailboxes are a quarter of the usual.
Control traffic keeps its queue, each actor 64 KiB of its mailbox, and each route one request. Each of these queues refuses as it always has: with a 429, a closed connection, or a dropped message that is sent again.

The threshold was 80% at first, until the backlog alone reached that.

## Result

No node died with its own heap, before or after. So one was given 160 MiB, as if other things had taken the rest.

| With slow clients | After full collections, MiB | Posts taken | The node |
|---|---|---|---|
| Before, one run | Rose from 142 to 153 | 191 of 1,576 | Ran out of heap after about a minute |
| After, one run | 111 to 132 | 436 of 2,653 | Shed twice, and lived |
| After, with 152 MiB | 111 to 123 | 419 of 2,705 | Shed five times, and lived |

## Cost

One volatile read for each message. Nothing else changes until a full collection has left 85%.

## Left

It is no proof. What is live may grow from 85% to all of the heap between two full collections, and the backlog's own queues do not shrink. A slow client is evicted only when the next one needs room. With another collector than G1, nothing is shed.
