# L8: overload, or a backlog, exhausted the heap in place of pushing back

State: fixed

**Found by** two models: one that checked promises with the fault check, and one that stress-tested real processes.

**How it showed.** Nodes of 1g died at 120,000 events a second on two cores. Nodes of 512m died after a pause of 4 s under events of 4 KB, and again at the restart.

**Causes.** Every queue had a bound, and together they exceeded the heap. A lane's tail was 48 MiB whatever the memory, and is held on both copies,
read at a restart and sent whole in a failover. Windows were counted in events.

**Fix.**

- `HeapShare` lists the shares in one place, and they add up to two thirds of the heap. Waiting input and the feeds' queues were halved, and the
  recent entries are shared among a node's lanes.
- A lane's tail is a share of the smaller heap of its pair.
- Windows are measured in bytes, as in [L26](L26-crowds-and-large-verdicts.md).
- A window that is far over its share is sorted by one copy of a node at a time, and its arrays are dropped at once. It is also applied as far as it settles,
  and not for a few thousand events.

**The wrong guess.** With the shares and tails alone, the backlog passed and the overload still killed a node. The notes blamed the queues, but in
a heap dump they were under 15 MB of 246. The rest was the search for races: starved emitters stamp wide error bounds, so each copy sorted seconds of
events together, at about 550 bytes each, and kept the arrays for ever. My first limit for crowds had assumed 256 bytes, and let every copy fill it at once.

| Most heap in use after a full collection | Before | Shares and tails | and one large window |
|---|---|---|---|
| Overload, heap of 256 MB | Dead | Dead | 139 MB |
| Backlog of 4 KB events, heap of 128 MB | Dead in 5 of 7 runs | Passed, not measured | 80 MB |

Each cell is one run. The heap also fills with garbage, so those nodes still make full collections of about 0.1 s.

**Tests.** `SmallHeapsTest.aStalledLogTakesNoMoreThanItsShareOfTheHeap`, `InboxTest.aWindowOfLargeEventsIsBoundedByItsBytes` and `HeapShareTest`.
No unit test covers dropping the arrays: only the run on real processes shows that.

**Cost.** Small nodes spill and push back sooner. A node's copies wait for each other while one sorts a large window. Neither was measured.

**Left.** The queues of links, mailboxes and HTTP keep their own limits, of up to a quarter of the heap each. Flow control keeps them nearly empty, but no
one budget covers them. A tail of 48 MiB that an earlier release left behind is still read whole. Large posts still killed small nodes: see [N44](N44-large-posts.md).
