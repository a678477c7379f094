# N7021: a full disk freezes a stated delay, and the cluster does not recover

State: fixed

**Found by** a model that attacked the [disks' budget](../one-budget-for-a-disk.md), on real nodes. 0.4.0 has it too.

**How it showed.** One type had a stated delay, and the disks filled within it: by a burst, or by one kill under a steady load. Every post then got 429 and no rule gave an alert, long after the load had stopped.
`status` named no command. Larger disks ended it.

**Cause,** by reading. For a full disk, `Admission` freezes the horizon, so that all that is in the log can be judged and trimmed. Senders that retry hold the common frontier there. `SenderDelays.hold` keeps the delayed type its
delay behind *that*, and not behind the clock. So the last delay's worth is never judged, and that is what fills the disk. After a kill, the spills of rebuilt copies may also take the disk down to 128 MiB, below the 256 that events need.

**Fix,** in two parts.

- Once a full disk has kept the horizon still for 5 s, a delayed type stays its delay behind the nodes' watermark, which follows the clock. It still never passes the common frontier. So all that is in the log is judged within the delay, and trimmed.
- A post with `max_delay_ms` is taken whole if it has an event between its types' frontier and the horizon, under any backpressure. So a post that is turned away has only events beyond the horizon, which the first part cannot make late.
  That stops at 128 MiB free. A client cannot go on that way for ever, since the frontier reaches the horizon.

The first part makes no violation false: it is the same bound that holds in calm, and a post that was turned away is a `delayed` gap from one delay before it, as it always was.

| Not used | Why |
|---|---|
| The lane keeps the earliest time that it has refused | A steady sender's refused posts reach a whole delay back, so the frontier would stand where it did |
| Taking only the early part of a post | A 429 promises that nothing was taken, and a 200 that all was |
| Following the watermark under any backpressure | The horizon then moves, and may pass an event between two retries. Staying a delay behind the common frontier leaves room for those |

**Tests.** `SmallDisksTest.soIsOneThatOutgrowsThemWithinAStatedDelay`, which was expected to fail, and `BatchedPostsTest.fullDisksTakeAPostForItsOldEventAndThenJudgeAllThatTheyHold`. Both fail without the fix.
On real nodes, in one run each, the old build stopped at 209 of 300 violations with a lag of 99 s and growing. The new one gave all 300, and no `late` gap.

**Left.** Alerts of the delayed types come in bursts, about one delay apart, for as long as a delay's events do not fit on the disks.
A copy must still hold a delay's input before it can judge any of it. If that fits neither in its memory nor on its disk, it waits for room, and `status` names its node.
