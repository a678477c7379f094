# N413: a shard that was full of doubt at times stayed so after a dismissal

State: fixed

**Found by** a rerun of the script of [L7](L7-large-parents.md), on real nodes of 512 MB whose cores were shared.

**How it showed.** The `close` of an account with 400,000 holds was dropped. A minute later `gaps dismiss --all` was run. Three minutes after that a shard was still `out of memory`, and no new event was checked. No node died.
That happened in two runs of three, on two builds.

**Cause.** Each hold gets a case, which follows it in place of its row, and cases could not go to disk. The twins held 335 to 448 MB, and shards said `out of memory` until the dismissal, in two reruns of two.
Both then recovered, so the rest is from reading. A copy reads on to a dismissal only within its reserve, which a split or a checkpoint's copy can use up. And a dismissal need not free a case: a dropped event did happen, so what is certain about it stays.

**Fix.** Cases and marks are in a `SpillingMap`, as races are. They go to disk when spilling idle rows has not made room. Those of partial bindings stay, so that asking for a parent reads nothing.
A dismissal goes through them a page at a time. In the same run the twins then held 113 MB, and no shard was out of memory at any reading.

| Weighed | Why not |
|---|---|
| A dismissal forgets every case | The rows lack the dropped event, so a dropped `capture` would become a false timeout |
| A larger reserve | It moves the limit, and still needs an operator |

**Tests.** `DoubtOnDiskTest`. `GapsPropertyTest` gives engines random tiny budgets, so it now plays cases and marks from disk.

**Left.** A parent's event still has all its children's cases in memory for that one step. A dismissal visited them all in one turn, so the shard did not answer `status` for some seconds, until [N1361](N1361-doubt-takes-no-turns.md).
